# Ranges and transactions needed two folders of one node at once

Status: fixed.

**How it showed.** Under load, a node was started on an empty folder, a second disk died some seconds later, and the operator ran the node's two folders in turn, as the runbook says.
In one try of three, three ranges never took a commit again. No data was destroyed, but it could not be reached.

**Causes.** There were three, and only the first was known.

1. *The joint step.* One range was between the lost member and its heir. A joint quorum without the dead replica takes both, and only one can run.
2. *An applied transaction could not be finished.* The other two ranges needed only the old folder. They shared transactions with ranges that needed only the new one. A replica finishes an attempt when it has heard a quorum of each other range apply it (R12),
   and one folder never hears the other. An unfinished attempt keeps its generation from being settled, so the dead disk was replaced on neither side. Each range answered under its own folder, but no folder ever served all.
3. *An undecided transaction could not be decided.* This showed once the first was mended. A commit needs a quorum of every range. Each change of folders discounted what the recovery had gathered, and other replicas kept outbidding it.

With only the first mended, two of four tries on real processes were still stuck after four turns, one for the second cause and one for the second and third.

**Fix.** Rule R19 in [the protocol](../../docs/internals/recovery.md), which has the reasons why each part is safe.

- A joint step that is turned back needs only the old set, and the planner turns one back that would need both folders.
- A move between two folders makes the joint step twice, so that its last step needs only the new set.
- A quorum of one range that is complete outlasts a change of folders, one recovery lasts through the turns, and a holder tells its fellows that an attempt is finished.

**What was weighed and dropped.**

- *Sparing the old set after a single joint step* is wrong. Let the new set's majority vote for X, while the old set's commits and runs a later T without having heard of X. The new set then takes T's effect from a backlog, and the old generation is settled.
  The early votes would now commit X below T. This was found by reasoning, and no script plays it. The map's tests check that it is never done.
- *Leaving an attempt to any recoverer that is up* caused a new stall. One that had finished, and whose decision was lost on its way, kept the attempt's keys in a healthy range for as long as the other range was down.
  So a recovery is left alone only while it has been heard from within five seconds. `a_healthy_range_does_not_wait_for_a_recovery_that_has_ended` plays it.
- *Keeping a complete quorum through the restart of any node* is safe if the node recollects from a witness. But with `strict-restarts` off it may go on without one, and discounting is then a second guard. So only a node with two folders is exempt.
  The mutants `R19-any-node` and `R19-applied-any-node` exempt every node, for a recovery's quorum and for one that has applied the attempt, and a script in `recollection.rs` catches each.
- *Telling every fellow holder that asks* that an attempt is finished kept the scripts in `survivors.rs` from reaching the states that they test. So it is said only where a node on the attempt's route has two folders.
- *Sending a lost member's ranges to spare nodes first* copies everything twice, and does nothing for three nodes.
- *Running both folders at once*, in one process or at two addresses, would cure all three causes and what is left, in one turn. But a rebooted replica then relied on the heir's word that the lost member had not run (R14), which rested on their sharing an address.
  The folder, the gate between peers and the simulator all assume one member for a name, too. It was tried later, as the last section tells.

**Tests.** In `two_folders.rs`, with the mutants `R19-*`: `a_range_that_is_between_two_folders_of_one_node_outlasts_a_dead_disk`, which was expected to fail, `a_joint_step_is_turned_back_under_the_folder…`, `a_move_that_is_turned_back_still_needs_its_old_set` and
`a_write_to_ranges_that_need_different_folders_is_finished_in_turns`. Four homecomings in ten now wait for a joint step before the second replica dies, and a data range in that step must answer afterwards.

On real processes under load, all eight tries came to an end, after 1, 1, 1, 3, 5, 6, 7 and 12 turns. Those runs allowed twelve turns of 10 s, where the first had allowed four of 15 s. They were made before a recovery had to repeat itself, and before the exemption from discounting was narrowed.

**Cost.**

- Each range of a refill takes one more epoch, grace and settling, unless the old disk was disowned with `--force`.
- A joint step that is turned back wastes its copy, even if the other lost disk comes back.
- The operator may have to change folders several times. The script needs up to five turns, and real processes under load needed up to twelve. A restart of the node that is recovering such a transaction begins its turns again.
- While a range waits for a folder, a recoverer that goes on asking but hears too few replicas is not relieved, so its attempt may hold keys in other ranges for that long. One that has fallen silent is relieved after five seconds.
- While a holder has two folders, a recovery of several ranges repeats its requests to voters that have answered, and each repeat adds a record to their journals.
- A generation in the map has a new field, and `Secure` may come from a fellow holder.

## The system range

Turning back is a change of the map. So a system range of three, as with fewer than five nodes, was still lost if the second disk died during its own two joint steps.

**Fix, where another node can take it.** A system range with fewer than five replicas now leaves a member with a reprieve for a node that has only one folder, if one is up and crowds no zone. That is an ordinary move, and whichever other disk dies
during it, the old folder and the rest are a quorum. Only the planner's choice has changed, and any move is safe. `a_system_range_of_three_among_four_nodes_outlasts_a_dead_disk_at_each_step_of_a_refill` shows it, with the mutant `R19-stand-in`.
It costs nothing more to copy. The refilled node is then no replica of the system range.

A second reader found no fault in it. `a_refill_ends_although_the_node_that_takes_the_system_range_fails` has that node die, fill up, be drained or lose its disk at each step of the move, and `a_refill_ends_with_it_whole_and_spread`
checks the range's size and zones in six layouts. A node whose disk is filling up is passed over, like one that is down.

**What was left.** With three nodes, or with no other node that suits, the range must still pass between the two folders. From cluster version 9 on it is [handed over](an-empty-folder-and-one-dead-disk-freeze-the-map.md).
No choice of fixed quorums closes it: at some point those with the one folder and those with the other must both be open, and two such quorums need not meet. Two other cures were tried in the simulator, and neither was kept.

*Both folders at once.* A second machine ran the old folder under the same name and address, and each letter went to the machine of the member that it named. The protocol was unchanged.

- That ended the wait. In either joint step the map changed again within five seconds, the old folder took its name back, the dead disk could be disowned, and a read was answered.
- But it lost a confirmed write. Node 3 was snapshotted, and cut off from the heir. With 2 away, it committed a write with the old folder. That folder stopped, 3 rebooted from the snapshot, and 2 returned.
  The heir had run all along, so its answer told 3 that the old folder had not (R14). 3 went on with 2, and a read lacked the write, with no alarm.

So it traded a range that waits for one that answers wrongly. The heir's word [has since been withdrawn](one-address-two-machines.md), and this has not been tried again. It would still take a way to run two members under one name and address. The folder, the gate between peers and
the admin API all assume one member for a process.

*The folders in turns,* as for data ranges. The story was played with forty turns each of 0.2 s, 1 s and 5 s, and a change was proposed in every turn. With the longest turns each folder came to vote, but the map never changed.
What is finished in turns for data ranges is an attempt that is already under way, and each of whose ranges has a whole quorum under one folder or the other. Here a new attempt must begin, and a single quorum must be made of answers from both folders.
A coordinator admits no attempt on a range without a quorum in reach, and discounts the answers of an incomplete quorum at their node's next start (R14). Both rules would need an exception, and no argument was found that the second is safe, so it was not built.

*The old set alone.* A third cure had both joint generations of the system range spare the new set from their start, as a step that is turned back does. The old folder and one other replica can then always change the map, and the last step still needs only the new set.

- That ended the wait. The test above passed, and so did the same story at five moments of each of the three steps, and 600 seeds with homecomings, partitions and loss.
- But two quorums of the second joint generation no longer meet. A script cut 2 off, and had the old folder and 3 agree on the last step before that folder had its name back. 2 heard of the new epoch, but not of the write that made it.
  Then 3 was cut off, and 2 went on with the heir, as that epoch allows. When all three were up again, the system range ran tens of thousands of attempts, and the map never changed again.

So a write of the map could be lost with no disk dead, and the cure was dropped. A replica would have to spare the old set only once it has itself applied the write that ends the step. Attempts under the older map could still be
decided by the old set and fenced by the new, and no argument was found that this is harmless, so it was not built.
