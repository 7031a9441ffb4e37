# A move went on to a folder that no longer ran

Status: fixed.

**How it showed.** `tessera-sim trace 600130571` ended in "a range stays new", at `dc6d3aa`. A node was started on an empty folder, and one of its ranges had reached the second joint step of the refill when another replica died.
The node was started on its own folder again, and took its name back. One epoch later the range passed to the empty folder all the same. It then had no majority until someone started that folder again. No answer was wrong.

**Cause.** The planner turns such a step back (R19), but only in a later epoch. The step had been settled while the heir still ran, and a replica's late proposal to end it came first.

**Fix.** The map refuses to end a joint step between two folders while the first is back, until the step has been turned back. To refuse a change is always safe, and the replica proposes it again.

**Fixes that failed.** None.

**Test.** `a_joint_step_does_not_go_on_to_the_heir_once_the_first_folder_is_back` in `two_folders.rs`, with the mutant `R19-overtaken`. The seed passes too.

**Cost.** The copy to the heir is wasted in this case too, as it was whenever the planner came first. No format changes.

**Second reading.** Someone who did not write the fix looked for a way in which the refusal leaves a range in its joint step for ever, and found none.
- Whenever the map refuses, the planner's condition for turning the step back holds too. No setting of the autopilot turns that off, and every replica of the system range plans from time to time.
- To turn the step back takes the same quorum of the system range as to end it. So the refusal stops nothing that a majority could have done. A refused proposal is dropped at once, and does not keep the planner from its turn.
- `a_joint_step_ends_whenever_the_first_folder_comes_back` brings the first folder back at 16 moments of the two joint steps, of a data range and of a system range of three. The step always ends.
  So it did in 58 runs with eight ranges, which were not kept. In most of those, two or three ranges were in a joint step when the folder took its name back.

The map knows that the folder is back only from the epoch that says so. A step that ends before that still goes on to the heir.
