# A replica that was killed just after its repair was damaged again

**How it showed.** `tessera-sim trace 630086159 --opted-out` ended in "a request never ends", at `1036f7d` and at `dc6d3aa`. A range has the replicas n3, n4 and n5, and n3 is behind.
A bad block costs n4 some rows. It takes a copy, reports the range sound, and is killed 6 ms later. Before it is up again, a bad block costs n5 the same rows.
n4 then comes back damaged as before, and the range refuses everything for good. No answer is wrong.

**Cause.** n4 reported the repair as soon as it had appended the copy's record to its journal. That batch was never synced, so the kill undid it. The simulator took that report as leave to damage the last good replica.
An operator who waits for a repair before some risky step would have been misled in the same way, for as long as a sync takes. So would a node that asks whether it may give up a disk (R16): the answer to that did not wait for a sync either.

**Fix.** A replica is reported as damaged, and its repair is not counted, until the store has the copy. That comes after the sync, and the replica could read nothing before then anyway. A split or a merge in between passes the wait on.
The answer for R16 now leaves only when all that was journaled before it is synced, as the answer for R17 always did. That also covers a newcomer's first copy.

**Tests.** `damage.rs` has three scripts, which stall the journal or the store at the very step that installs the copy:

| script | mutant |
|---|---|
| `a_repair_is_reported_only_when_no_kill_can_undo_it` | `R11-repair-unsynced` |
| `a_split_does_not_report_a_repair_that_a_kill_can_undo` | `R11-repair-split` |
| `no_disk_is_given_up_on_the_word_of_a_repair_that_is_not_synced` | `R16-word-unsynced` |

The seed passes too. The story was not played on real processes, where it lasts for one sync.

**Cost.** A repair is reported later by one sync and one write to the store. The answer for R16 may take one sync longer.

## A second reading

**`/readyz` still spoke too soon.** It went from "being refilled; stop no other node until this one is ready" to 200 as soon as the copy's record was appended, and so did the node's state in `tessera status`. A script that took this as leave to risk the other replicas lost the range, just as above.
A node now counts as refilling until its store has the last copy of each range in which it votes. The test is `a_node_is_ready_only_when_no_kill_can_undo_its_repair`, with the mutant `R11-repair-ready`.
The cost is that a node is ready one sync and one write to the store later, and is called refilling for that moment after any copy. Splits, merges and the wake-up after the store's write were read, and no wait was found that does not end.

A third reader polled `/readyz` of four real nodes every 3 ms, through 33 moves under load, and none was ever called refilling. A copy's edit is in the very batch that is awaited, so an idle node gets ready too.
A newcomer does say "not serving" for up to 25 ms as its move begins, as it did before this change.
