# A set-back went unnoticed if its witness had only listened

Status: fixed.

**How it showed.** A [machine was set back with its memory](machine-set-back-with-its-memory.md). A peer had the lost writes, but none of its letters had reached the node since the snapshot, over a link that worked one way. The node outgrew what that peer had seen, heard it for three seconds without noticing,
and a read then missed the writes. The same happened if an old letter of the witness came again before its next, since that raised the note.

**Cause.** All that was compared were numbers which the new history can reach too.

**Fix.** The two histories do not write a letter in the same nanosecond, even if the clock is set back with the machine. So a letter's number and time are its *postmark*, and the node keeps those that the peer has not yet shown (`trail.rs`).
Each letter shows the last postmark that its sender has had. Each also gives the time of the one before it, and where that does not fit, the reader keeps the end of the earlier run too, until the writer says that it has checked it.
So no letter of the new history takes the evidence away. A postmark that the node knows it has not written is a set-back. Both sides journal all this with their sightings, so it outlasts restarts of either.

The clock is only a source of differences. A clock that jumps or stands still can hide a set-back, and cannot make one up. Nor can a kill or an old disk: the journal says up to which batch it accounts for every letter, and a later one is passed over.
A witness of this kind may have read letters of the new history, so it spares no range the halt.

**What failed.** A first form kept the postmarks only in memory, to leave the folder's format alone. A restart of either node then hid the set-back, and a witness that was absent has often restarted.

**Cost.** The wire has version 8, and the data folder format 7. By their fields, a letter has about 35 more bytes, and the journal about 60 more for each active peer, four times a second at most. No sync and no letter is added, and the speed was not measured.
A peer that does not answer costs up to 400 KB of memory, and 200 KB in each checkpoint.

**Tests.** The two in `set_back.rs` that were expected to fail, five more there, and those in `trail.rs`, with the mutants `R14-postmark*`. Real processes cannot stage it.

## What a second reader tried

**False alarms.** None was found. The check was read against kills, power cuts, checkpoints that share a batch with earlier postmarks, full lists, old and reinstated disks, removed peers and forged postmarks.
In the simulator, 48 clusters of three took 24,000 to 113,000 writes each over lossy and one-way links, with late and reordered letters, kills, power cuts, pauses and jumps of clocks, and none found a rollback.
Five real processes took 124 such faults in five minutes, kept every promise and set no disk aside. A forged postmark, or a forged letter that a peer then shows, can have a sound disk set aside, as a forged sighting always could.

**Checkpoints without end.** The postmarks in one checkpoint [brought on the next](postmarks-bring-on-checkpoints.md), which is fixed.

**Growth.** An idle node of three journaled one or two kilobytes in ten minutes. The bound on the lists is for each peer, so by calculation a node that has written 16,384 letters to each of 600 silent peers holds 240 MB, and half of that in each checkpoint.

**What is left.** Postmarks fail in [three cases](machine-set-back-with-its-memory.md#what-is-left).
