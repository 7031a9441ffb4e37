# A node was refused at a new address if it had missed `finalize`, or set its disk aside there

Status: fixed in part.

An independent, model-run test of known bugs found this at `9552655c`, with
`a-node-that-missed-finalize-is-refused-at-a-new-address.py`.
[An earlier reading](../measurements/breaking-addresses-and-upgrades.md) had foreseen both cases.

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

## What failed

**The second case is open.** For a while, a peer that last heard a member at the address from which its empty namesake applied
had the map corrected. An independent, model-run test of that fix showed that one broken link and an old copy could then end a
node that ran and was heard by three peers (`an-old-copy-ends-a-running-node-that-one-peer-cannot-reach.py`). A pause of two
seconds did as well, so asking more peers would not have been enough. That is worse than a refusal, and the change was undone.
`an_old_copy_at_another_address_does_not_take_its_nodes_name` guards against it.

## Cost

A node that has really moved too early waits, with a warning in its log, if the system range is down or it reaches only nodes
of 0.8.0.

## Tests

The script, and in `schedules/addresses.rs` the former expected failure
`a_node_that_has_missed_the_finalizing_returns_at_a_new_address` and
`a_seed_that_has_missed_the_finalizing_too_does_not_end_a_node_at_a_new_address`.
`a_node_that_sets_its_disk_aside_before_the_map_has_its_new_address_joins_again` is expected to fail.
