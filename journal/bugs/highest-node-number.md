# Condemning the highest node number panicked a node

Status: fixed.

**How it showed.** `Admin.Change { condemn: 4294967295 }` ended the node that was asked, where any other unknown number gets `NOT_FOUND`
(`testing/reproductions/crashes/condemning-the-highest-node-number-panics-a-node.py`).

**Cause.** The check of a change lists the node's ranges before anything has seen whether the node exists, and `Map::held_by` ended that list at the
next number, which overflowed.

**Fix.** The list ends at the first entry of another node. The only other sum of node numbers is that of a join, which no caller chooses.

**Test.** `condemning_the_highest_node_number_changes_nothing`, among the simulator's scripts, with the mutant `bug-highest-node`. No other fix was tried, and this one costs nothing.
