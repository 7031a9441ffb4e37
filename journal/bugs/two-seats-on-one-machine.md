# A move gave one machine two seats

Status: fixed.

**How it showed.** A node that is started on an empty disk joins under a new id, while its lost disk keeps its seats until each range is refilled. `tessera range move` compared ids, so it
let the node take another replica's seat beside that one. The range then had two working replicas, and never more, whichever folder the node ran.

**The same kind elsewhere.** Of the planner's moves, those for balance, zones and new nodes already wait while any replica is lost. Two paths did not:

- A range of five with two lost disks gave the first one's seat to the node that had lost the second.
- The plan that a drain shows named such a node as a target.

**Fix.** A move is refused if its target's name has a seat in the range, unless the seat that it takes has that name. That exception also lets a range which already has two such seats be repaired.
The planner has such a target take its own seat. Leaving it out of the targets was rejected: in a cluster of five, the first lost disk would then have no target, and would hold up the refill of the second.

**Older builds.** No version is needed. Changes are not stored. The writer of an epoch judges them and stores the edits, which every build applies alike. While a node of `83d66be6` writes the epoch, it still accepts such a move.

**Tests.** `a_node_gets_no_seat_beside_that_of_its_lost_disk` and `of_two_lost_disks_a_node_refills_its_own`. `any_changes_leave_a_sound_map` now demands distinct names in every set.
