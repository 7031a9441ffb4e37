# A copy never ended while its receiver kept restarting

Status: fixed.

The simulator's storms of damage found this, and [three mitigations](source-keeps-restarting.md) did not cure it.

## How it showed

One replica was dead, and a second needed a copy that took longer than its node stayed up. The range refused requests. Any
change of timing could make a seed of `scattered_damage.rs` stick in this way, and so fail CI.

## Cause

A start deleted every copy that was not installed.

## Fix

What is staged up to a bookmark is the source's rows of one moment, whatever becomes of the receiver. A *checkpoint* now
finishes the draft's open tables, and writes a file that lists them with that bookmark. A start removes what came later, and
the replica begins with a copy that has broken off. From there the rules for a restarted source apply, and the source checks
the bookmark as before.

Checkpoints follow the first, second, fourth, eighth chunk and so on of each incarnation. So a restart costs at most half
of that incarnation's work, and an unbroken copy of 1 GiB gains a dozen checkpoints. A node that finds any unfinished copy at
its start asks for bookmarks from then on. Other copies are as they were.

An earlier note feared four new ways to a wrong row. Since the restored copy is an ordinary one, most need no rule:

- **Purges** already wait until every staged folder that they saw is gone.
- **A quarantine** begins afresh at each start, so its replica restores no copy. Nor does one that has halted, or that was
  outvoted or acquitted since the copy began, as a crash may have undone the discard.
- **An old disk** brings back true rows of an old moment. The source refuses its bookmark if it has forgotten anything since.
- **Room:** a start on a disk that is down to its reserve keeps no draft.

Four more cases turned up. A checkpoint that was queued behind a refused chunk would have hidden the gap, so it names the
number of chunks that it follows. A seal deletes the checkpoint, so that no two sets of rows are sealed under one id. Kept
tables are read back before the seal. And each start renews the wait for a source that refuses, so only eight may try one bookmark.

## Cost

The checkpoint is a new stored form, written from cluster version 9 on. Each costs a few syncs on the thread for copies, and
leaves up to four more tables for the install. A copy that took very many incarnations may therefore slow its node's writes
until those are compacted, which was not measured. A replica that waits for an operator keeps its draft's room meanwhile.

## A busy range that does without the receiver

Such a range forgets writes while the receiver restarts, so at first its copy still began anew. A source now *retains* its
tail from each bookmark on, and goes on with it while the receiver is away (`catch_up/retained.rs`). It knows a bookmark again
by its hash, and the writes since then begin the new tail, in the order in which they were applied. Reading them from the
backlog was rejected, since any other range may use that up, and its blocks may leave effects out.
`a_copy_of_a_busy_range_with_a_majority_outlasts_restarts_of_its_receiver` was expected to fail, and passes unchanged. It also
passes if the retained writes are dropped, since the replica is then outvoted and copied again before the script ends.
`a_copy_has_every_write_that_was_forgotten_while_its_receiver_was_down` looks at the rows as they are installed, and does fail.

That costs a source up to half of a tail's limit for each of at most eight copies, so 256 MiB by default, for up to six minutes
after the last bookmark. Its replica does not take the fast path meanwhile. A copy still begins anew if more than that was
written since its last checkpoint, or if its source has restarted too while the range went on forgetting.

## Tests

`a_copy_ends_though_its_receiver_keeps_restarting` was an expected failure, and passes with its body unchanged. So does
`a-copy-never-ends-while-its-receiver-keeps-restarting.py`, on real processes. `schedules/copy_checkpoints.rs` has the
variations, and the store's `contract/checkpoints.rs` has the files. Power cuts were played in the simulator only, and no
script covers the refusals to restore a copy in a quarantine, a halt or after an outvoting.

The two storms that used to stick, `Prey::SpareRows` and `Prey::Gaps`, each ran 1,250 new seeds from 8800000 on, and none
stuck. That alone proves little, since about one in a few thousand did before.
