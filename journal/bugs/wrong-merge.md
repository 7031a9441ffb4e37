# A merge undid a split, and was reported as done

Status: fixed.

**How it showed.** `tessera range merge 1` first moves range 2 onto the nodes of range 1, which takes as long as a copy. If range 1 was split meanwhile,
the command merged it with its new neighbour, which undid the split, and said "range 1 merged with range 2" although range 2 was still there.
`testing/reproductions/answers/a-merge-that-was-not-made-is-reported-as-done.sh` shows it, with no fault.

**The cause.** `Change::Merge` named only the left range, and took whichever neighbour that had in the map on which it was drafted.
The autopilot's merges had the same flaw.

**The fix.** A merge names both ranges, and is refused unless they are still neighbours. A range keeps its start for life and no id is used twice, so the
right one's id names the seam. It does so better than the seam's key: after a merge and a new split at the same key, a late copy of the first merge is refused too.

**A fix that was not enough.** Comparing the map before and after the change, in the command, made the report true. But a split that fell between the look and the change was still undone.

**The other changes.** `Change::Cancel` had the same weakness. It named only the range, so if the move ended and another began, a repair perhaps, it
turned back the wrong one, and the command said that the first was turned back. It now names the epoch that began its move. The rest name their object already:
a split its key, a move its range and both nodes, a change of a member its number, and a change of the settings each new value.

**A cancel that came too late was reported as done.** Someone else found this in trying to break the fix. In a move's last step it can no longer be turned back, and the range's replicas are already the new ones.
If the node's refusal was lost, `tessera range cancel` looked in the map, saw the move end with the replicas unchanged, and said "turned back" with exit code 0.
The command now tries the cancel on its own map first, and refuses it there. An old map cannot refuse wrongly, since a move never returns to an earlier step.

**The tests** are `a_late_merge_undoes_no_split` and `a_late_cancel_turns_no_other_move_back` in `crates/map/tests/placement/changes.rs`,
and `a_cancel_that_is_too_late_and_unconfirmed_is_not_reported_as_done` in `crates/tessera/tests/commands/refusals.rs`.

**The cost.** `ChangeRequest` in `proto/admin.proto` has new fields for `merge` and `cancel`, and the old numbers are reserved. A command of an earlier version gets
INVALID_ARGUMENT for these two. Among nodes, each of the two changes has one more number, and there are two more kinds of refusal.
