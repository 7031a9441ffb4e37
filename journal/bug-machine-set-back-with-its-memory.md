# A machine that was set back with its memory went unnoticed

**How it showed.** A virtual machine returned to a snapshot that included its memory, so the node carried on in the same boot. Its witness showed it for two seconds that its journal had come further. It took no notice, and
once the witness was away a read missed 20 acknowledged writes.

**Cause.** A chain of boots contained every position of its current boot.

**Fix.** A sighting of the current boot beyond what is synced counts as a rollback, and the disk is set aside. It costs one comparison for each letter.

**Test.** `a_machine_that_is_set_back_with_its_memory_is_found_out_by_a_witness_that_is_up`. The fix below now passes that too, so the mutant `R14-set-back` is left to
`a_witness_that_has_only_listened_is_heeded_while_the_journal_is_short_of_what_it_saw`.

## A witness that was heard late

**How it showed.** In the simulator, the node's other ranges made its journal longer than it had ever been before its witness was heard. It then took no notice, and a read missed the lost writes once that witness was away.
A set-back that was found halted nothing either, although the node had by then committed other writes with the third replica.

**Cause.** Both histories have the same boot, and use the same positions. And only a replica that had recollected without a holder was ever halted, while one that is set back with its memory never recollects.

**Fix.** The node needs a number that it cannot raise without the witness. Whenever it reads a letter in a turn that will be synced anyway, it notes the sender in that batch. It tells each peer the last batch with such a note of it, and the peer keeps that with its sighting.
After a set-back, only a letter from that peer could raise the number, and the first one that comes shows how high it was. Whoever asks for a vote is thus a witness of it, however late it is heard. The notes are in the journal, so a kill after the set-back hides nothing.

A peer reads no letter that is behind its sighting, and answers it, so the node finds out within a round trip. It then waits a second for further witnesses, and halts each range in which it could have made a quorum without any of them.
So a machine that is resumed while all its fellows are up, and have seen it go on, is only refilled.

**What was weighed and dropped.**

- *A hash of the journal in each sighting.* The node would have to remember one for each position that an absent peer might name, and a peer would lose its evidence to the first letter from the other history.
- *Counting the peer's letters in memory.* A kill after the set-back would have lost the count.

**Cost.** A batch has two or three more bytes for each peer that was heard while it was open, and a letter has two more positions. No sync is added. Both are part of wire version 7 and folder format 6.
A range now halts after a set-back if a majority of its replicas, the node included, has not shown it, even if the range had lost nothing. The node then keeps its disk until another replica has heard of the halt, or until `tessera range resume`.

**Tests.** `set_back.rs` in the schedules, with the mutants `R14-set-back-*`. It has not been played on real processes, which cannot be set back with their memory.

## Two ways round it, by a kill

**A witness that had missed a removal.** Its letters are not read, but they count as proof that the node runs at its address. A node that had outgrown the witness and been killed could thus show it a new boot unchecked, and the witness gave up its sighting for that one.
The witness now makes the same comparison as the node, and takes on no boot whose disk lacks the last note of it. It also asks for the map of a sender that it will not read, since its answer would otherwise go unread in turn.

**A kill while the journal was still short.** The node was found out, but as an old disk, so a range that had gone on before the kill did not halt. An old disk has no anchor that fits it.
So if a boot ends short of what a witness saw, and no start since has been an [arrival](bug-left-folder-meets-a-later-replica.md), the anchor was set back too, and that counts as a set-back.

Neither changes a format. The tests are `a_witness_that_has_missed_a_removal_is_heeded_after_the_node_has_been_killed` and `a_range_that_has_gone_on_after_a_set_back_halts_though_the_node_was_killed`, with the mutants `R14-set-back-unsealed`, `-news` and `-short`.

## A witness that had only listened

**How it showed.** A peer had the lost writes, but none of its letters had reached the node since the snapshot, over a link that worked one way. The node outgrew what that peer had seen, heard it for three seconds without noticing,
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

**Checkpoints without end.** The postmarks in a checkpoint counted towards the next. Once the lists for silent peers outweighed the room between two checkpoints, an idle node wrote one every 2.4 seconds for as long as those peers were away.
By their sizes that takes about 30 silent peers under `--small`, or 40 with a disk of 1 GiB. The next checkpoint now waits for twice what outages have added to the lists, as it does for records, so the journal may be longer by 800 KB for each such peer.
The test is `the_postmarks_for_a_silent_peer_do_not_bring_on_one_checkpoint_after_another`, with the mutant `R14-postmark-checkpoints`.
A third reader found no fault in that. A start that goes on with an unfinished checkpoint forgets the allowance, which costs one early checkpoint. The allowance outlasts an outage until the next checkpoint,
and is not fitted to the disk, so by calculation hundreds of silent peers can let the journal take a large part of a disk of 1 GiB.

**Growth.** An idle node of three journaled one or two kilobytes in ten minutes. The bound on the lists is for each peer, so by calculation a node that has written 16,384 letters to each of 600 silent peers holds 240 MB, and half of that in each checkpoint.

## What is left

Beside an absent witness [nothing can show it](bug-what-no-anchor-can-close.md). A witness that has restarted knows only what it had journaled, which it does four times a second at most.

A witness that had only listened, or whose old letter comes again first, has only its postmarks to show. They fail it in three cases.

- *The node is killed less than a quarter of a second after its journal has grown past what the witness saw,* or before its next sync after that. The next life cannot tell the witness's letter from one whose record the kill took.
  `a_witness_that_has_only_listened_is_heeded_after_the_node_was_killed_just_as_it_outgrew_it` shows that, and is expected to fail. There the new life recollects the writes from the witness, but a range that had gone on without them would not halt.
  A record in every batch would shrink that time to a batch or two, and was not built.
- *16,384 letters to the witness were unanswered before the snapshot,* and the node has since written it as many as the other history did. `the_other_history_is_found_after_any_number_of_unanswered_letters` in `trail.rs` shows that, and is expected to fail.
- *The witness has had 16 broken runs of letters from the new history* before one of its own gets through. It then forgets the run that the other history ended.
  `the_other_history_is_found_after_any_number_of_broken_runs` in `trail.rs` shows that, and is expected to fail. Every letter carries the runs, so they need a bound, and the witness cannot know which of them to keep.

No bound on memory can close the second. Let the node write n letters of which it does not know which arrived, each of which could have been one of two. The snapshot may lie before any of them.
So the node must accept each of its own, and reject its alternative, and whoever had its memory could find out all n choices by asking about one after another. That memory therefore has at least n bits.
The node could instead stop writing to a peer that does not answer, but that peer would then have no evidence at all.

A node whose machine reboots after the set-back, while its journal is still short of what the witness saw, looks like one with an old disk. It is found out, but halts only the ranges that have gone on without a holder since that reboot.
