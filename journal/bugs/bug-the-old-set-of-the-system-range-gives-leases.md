# The set that the system range has left gives leases for ever

Status: fixed.

An independent, model-run test of the [leases](../decisions/leases-for-recoveries.md) found it by reading. Three nodes were cut off in the
last step of a move of the system range, and given up. They still confirmed payments after their range had been founded anew.

**Cause.** A node took a lease from any echoers without which some open generation had no quorum. The three were a majority of the old
set, so they blocked the closing generation. But the new set retires that alone once it is fenced, and they never heard of it.

**Fix.** A lease needs a quorum of the current generation. No later generation can be retired until one of those nodes has seen a newer map.

**Cost.** In the joint step a lease needs both sets' majorities, as the system range itself does. Either used to be enough.

**Tests.** `given_up_nodes_that_missed_the_end_of_the_system_ranges_move_vouch_for_nobody`, with the mutant `D6-old-set-vouches`.
