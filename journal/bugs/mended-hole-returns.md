# A replica that was killed just after its repair was damaged again

Status: fixed.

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

**A second reading** found that [`/readyz` still spoke too soon](ready-before-its-repair-lasts.md).
