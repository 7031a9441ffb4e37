# Bad blocks in different rows ended a range

Status: fixed in part.

**How it showed.** Each of a range's three replicas had one flipped bit, each in a different row. Every row had two good copies, and yet the range stopped for good. Its replicas went on voting, so a payment into it
was decided, could never run, and held up its payer in a sound range. `testing/reproductions/lost-rows/bad-blocks-in-different-rows-end-a-range.sh` plays it.

**Cause.** Any lost span made the whole replica unfilled, and only a current replica gave rows.

**Fix.** A replica now knows its *holes*, which the store reports at every start. The journal says only whether its rows are complete apart from those. A replica with holes answers a request for a copy with a list of them.
If the asker has a hole that is not on the list, it asks for just that span, as a *patch*. This is the copy of a half of a merge with another span: each lays over the other's rows what only it has applied, and the taker ends with all that either had.
That needs each to have reached all that the other has forgotten. Forgetting takes a quorum, so the replica that has forgotten most nearly always has such a partner. In a merge, the source may be behind in the half in which the patch does not lie. The quorums that have forgotten the two halves share a replica, and that one takes each hole from a partner in the hole's own half.
Once one replica has no hole left, it executes and gives whole copies.
Holes are kept through splits and merges, and a range that a split leaves without any is whole at once.

A damaged replica that every holder which answers has long refused counts as stranded, so coordinators refuse attempts on its range before they are voted on.

**What failed.** At first a source had to be behind in neither half of a merge, and two of 4,000 storms stayed stuck. At first, too, one refusal counted for ever. A node takes only a few copies at once, so a source's restart
could leave a replica stranded until its turn came again. With the third replica dead, its range then refused everything, although the source could execute. Now the first and the last refusal must lie far apart.

One of 16,000 storms ended with a damaged replica that neither peer could patch. That was [another bug](survivors-forgot-apart.md).

**Tests.** `testing/sim/tests/schedules/damage.rs` has three replicas that have each lost two thirds of a range, and a hole that must not be patched from a replica that is behind. `testing/sim/tests/scattered_damage.rs`
has every node lose different rows at once, in 300 storms, and lose more during the repair in 300 others. No storm may end stuck, and the simulator fails any read of a span that the store lists as lost. `halves.rs` has the holes in a merge.
The mutants are `R11-no-patch`, `R11-old-patch`, `R11-patch-in-merge`, `R11-patch-fills-all`, `R11-beyond-help` and `R11-refused-once`.

**Cost.** The peers' protocol has one more message, `Holes`. In the journal, a replica with holes now counts as filled, so the store's list of losses is all that keeps them from being served. The store keeps that list twice.

## A bad block on the only replica that is up to date

**How it showed.** One replica missed a write, a second lost its disk, and the third found a bad block while it gave a copy. The first had the lost rows, and the range never answered again. The script plays it with `STORY=refill`.

**Cause.** Nothing showed whether the missed write was to the hole. The backlog would have brought the straggler up to date, but a repair restarts the node, which emptied it.

**Fix.** Each covers a case that the other does not.

- A replica that forgets what a holder lacks journals where those effects wrote (`protocol/src/missed.rs`). That is at most 64 stretches of keys, of which the closest are joined, so busy keys do not swallow idle ones with another prefix.
  A straggler may patch any hole outside them. This outlasts a power cut and an absence of any length, and suits the cold rows in which bad bits gather.
- The backlog's files outlast the process, and a node that starts with lost rows reads them back. This suits rows that are being written. A block now says its place in its run, and a run with a gap is not used.
  A patch no longer empties the backlog of a replica that has further holes.

**What failed.** At first a replica with holes replayed no blocks, and 3 of 1,500 storms stayed stuck: the straggler had holes too, and neither replica could patch the other. It now replays them once every holder has refused it a copy.
One more storm stayed stuck because a replica was unfilled in one half of a merge and had a hole in the other, and so gave nothing. It now gives the rest of that half (`R11-half-gives-no-patch`).

**What was rejected.** Tables could carry the floors that they were written under. But a compaction mixes old rows with new ones, and a row that a newer table deletes would come back from the straggler.

**Tests.** `damage.rs` has a script for each part, with the mutants `R11-straggler-gives-nothing`, `R11-missed-write`, `R11-backlog-unread`, `R11-holes-replay-nothing` and `R11-patch-ends-backlog`. `scattered_damage.rs` has three more kinds of storm, in which bad blocks, failed reads,
and a disk that is lost or dies do not wait for each other's repair. The simulator knows every write, and in the first kind holds back only the faults that would take the last copy of a row. No such storm may end stuck.
Its backlogs lose nothing, and a replica that may miss a generation does not count as a copy, since those are the two cases left below. The second kind loses backlogs, but only keys that were never written.
The third loses any rows, and so may end stuck, but must give no wrong answer. On real processes there is `tessera-harness scenario bad-blocks`.

**Cost.** The journal's entry for a range has one more field, of 1 to 2 KB with short keys and at most 8 KB, which is empty while no holder lags. A block of the backlog has one more number, and a length in its file.
A restart no longer frees the backlog's space, which stays within its budget. A node that starts with lost rows first reads its whole backlog, which is up to 1 GiB.

## A lost member that comes back with the last copy

**How it showed.** Someone who did not write the fixes above found no way to a stale patch, but ran 1,500 storms without backlogs, and one stayed stuck. A node had been started on an empty folder, a second died, and the third
had a bad block. The first node's right folder [came back](wrong-folder-and-one-dead-disk.md) with the lost rows, and could not give them.

**Cause.** A lost member did not count as a straggler. So in a range that had not yet begun to move to its heir, nothing noted what it missed, and no backlog was kept.

**Fix.** It counts for as long as it has a reprieve. Nobody waits for it, as before.

**Tests.** `the_right_folder_patches_a_hole_in_the_only_replica_that_is_up_to_date`, with the mutant `R11-reprieve-misses-nothing`. The simulator now also fails any copy or patch that makes a row older than its replica has had it.

**Cost.** The ranges that wait for a lost member's replacement write to the backlog, as they do beside a node that is merely down.

## A copy that left no note

**How it showed.** A replica took a whole copy while another was away, and later lost rows. The straggler had them, but could patch nothing. One of 700 storms with lasting backlogs ended so.

**Cause.** A copy makes its taker forget what its source has forgotten. Only a patch or a half noted where those writes lie.

**Fix.** A whole copy notes them too, under the same condition: the taker has reached them all, and so still has their effects.

**Test.** `a_straggler_patches_a_hole_in_a_replica_that_has_taken_a_copy_since` was expected to fail, and now passes. Its mutant is `R11-copy-notes-nothing`.

**A second reader's attack** found no stale row. A taker that has reached the floors notes the same effects as if it had forgotten them by itself. The note never leaves its node, so by reading, peers of an earlier build make no difference.
A temporary check kept every effect that any replica forgot, and compared each note with those after each copy and before each patch. No note lacked a key in over 4,000 new storms of `scattered_damage.rs`,
in which over 3,000 whole copies extended one. Two scripts now guard the note from the other side, with the mutants `R11-copy-notes-no-key` and `R11-copy-notes-unseen`, under which a stale row is installed.

Two of the storms that must not end stuck did, with and without the fix: seed 10156 of `Prey::Gaps` and seed 10328 of `Prey::SpareRows`. In both, a second disk dies during a refill, and the simulator goes on failing one in twelve
of the reads for a copy while it waits for an answer. The only source so restarts before any long copy ends. Both pass if the reads stop failing after a while. The simulator was left as it is, and [copies now go on after a restart](source-keeps-restarting.md).

## A straggler that has missed a generation, and takers that were behind

**How it showed.** In one script, the only replica that was up to date lost a row that nobody had written for long. The straggler had that row, but had missed a split, and gave nothing.
In another, each damaged replica of a range of five had once been behind, and had taken a copy. Neither knew where the writes lay that its copy had brought, so the straggler could patch neither.

**Cause.** The note of missed writes spoke in floors, which exist only for open generations, and it never left its node. A replica that missed a generation kept its rows, but not what they amounted to.

**Fix.** A *frontier* (`protocol/src/frontier.rs`) says for each span the oldest generation of which something may be lacking, and the floors from there on. The generations of one key have rising ids, so any two frontiers can be compared.

- A replica that misses a generation journals the frontier of its *stale* rows. It applies nothing from then on, so that stays true until it takes a copy or drops the rows.
- The note goes from one frontier to another. When a generation retires, the effects that were not yet forgotten are added to it. It is dropped only once every holder has reached floors of the open generations.
- A source says the frontier of its rows when it refuses a whole copy, and again at the end of a patch. The taker accepts the patch only if that includes the start of its note, the note reaches all that it has forgotten, and no stretch touches the patch.
- Every copy brings its source's note. A taker that has not had all those effects itself takes it over. So a newcomer can be patched by a replica that has missed its whole move.

Whatever makes a replica forget without a note leaves the note short of what is forgotten, and such a note spares nothing. So a path that was overlooked costs a patch, and gives no stale row.

**What failed.** At first a source that missed a generation in the midst of a whole copy went on with it, since it could still give those rows as a patch. The taker would have installed stale rows. Reading found that, and a script now guards it.

**Tests.** `a_straggler_that_has_missed_a_split_patches_a_hole` and `a_straggler_patches_a_hole_in_replicas_that_were_behind_when_they_took_a_copy` were expected to fail, and now pass.
`stale_rows.rs` has a merge, a move, a chain of five changes, and a write that is retired before it is forgotten. In each, a row that is unchanged must come back, and one that was written must not.
The mutants are those whose names begin with `R11-stale`, and `R11-copy-brings-no-note`, `R11-joined-note-has-no-key`, `R11-retired-unnoted` and `R11-note-ends-with-its-generation`.
The storms of `scattered_damage.rs` hardly ever come to such a patch: they pass with these mutants. So `stale_rows.rs` also draws stories of writes, changes, kills and absences at random. None of this was played on real processes.

**Cost.** The peers' protocol is now version 7, and the data folder has format 6. A note has two frontiers in place of two floors, each with a span for every range that it was made from.
It is no longer empty between a retirement and the next time that all holders forget something together. The end of a copy is longer by the note, which is at most about 8 KB beside those spans.

## What is left

- The straggler may have missed a write within the same stretch as the hole. If that write was to a lost row, only a backlog has it. If it was only close, only a backlog shows that.
  The backlog may have lost it to its budget or to a power cut, and a straggler replays no block of a generation that has retired.
  `a_straggler_patches_a_hole_among_many_writes_that_it_has_missed` is expected to fail.
  - Twice as many stretches were tried. The script then passes, but that only moves the limit, and doubles an entry that is journaled again and again.
  - An exact note was tried, with no limit on its stretches. The script passes with it. But in a script in which a straggler missed 10,000 writes to different keys in 20 s, the note grew to 250 KB, and the range's entries took 41 MB
    of the two other journals, where they had taken 0.6 MB. That grows with the square of the absence, so one dead node would stop the others. Journaling only its changes would still leave it unbounded in memory and in each checkpoint. It was not kept.
  - No note of bounded size can do if it is made from the writes alone, even with the help of the rows that survive. Let the straggler miss writes to any subset of N keys, and then to all of them but one, whose row is then lost.
    Every other row is now the same whatever the subset was, so only the note can say whether the lost key was in it. The lost key was chosen after the subset was noted, so the note must have had N bits.
  - That leaves two designs, neither of which was tried. An exact note could be kept in the store, and would grow with every key that is written, deleted ones too. Or the note could be a checksum of the rows, against which
    a patch is tested. That needs the old row at every write, which a blind write or a write into a hole does not have, and it would have to leave out outcomes, which each replica drops in its own time.
- Attempts that were voted for before the replicas counted as stranded hold their keys until the range is back.
