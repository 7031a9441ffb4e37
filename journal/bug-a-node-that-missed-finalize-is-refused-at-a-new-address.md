# A node was refused at a new address if it had missed `finalize`, or set its disk aside there

An independent, model-run test of known bugs found this at `9552655c`, with
`a-node-that-missed-finalize-is-refused-at-a-new-address.py`.
[An earlier reading](breaking-addresses-and-upgrades.md) had foreseen both cases.

## How it showed

A node that was down during `upgrade finalize` exited at every start at a new address, as a rescheduled pod has. And a node
whose disk was found to be old at a new address set that aside, and was then refused as a second node of its name.

## Cause

In the first case the node judged by the version in its own map. In the second, only the member itself could tell the map of
its new address, and it ended before it had.

## Fix

Under a map of version 7, a node at a new address neither sends nor reads packets, and asks its seeds and former peers for
their map. It may use no message of version 8 for that, so the question is an application with its own token, for a vacancy
that cannot exist. It takes no map whose history has another hash for its own epoch. It exits as before once the system range
has confirmed that the cluster is at version 7, or if no map can be written without it.

A peer that last heard a member at the address from which its empty namesake applies has the map corrected first. Other
seeds still refuse meanwhile, so a node that has just set that member's disk aside takes no refusal as final until 30
seconds have passed without a packet for that member.

## Cost

A node that has really moved too early waits, with a warning in its log, if the system range is down or it reaches only nodes
of 0.8.0. If every peer that heard the old disk restarts before the map is corrected, the empty node is refused as before.

## Tests

The script, and in `schedules/addresses.rs` the former expected failure
`a_node_that_has_missed_the_finalizing_returns_at_a_new_address`,
`a_seed_that_has_missed_the_finalizing_too_does_not_end_a_node_at_a_new_address` and
`a_node_that_sets_its_disk_aside_before_the_map_has_its_new_address_joins_again`.
