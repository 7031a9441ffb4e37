# A node at a new address ignored a seed that had joined while it was away

Status: fixed.

An independent, model-run test of progress found this at `9552655c`, with
`a-node-at-a-new-address-ignores-a-seed-that-joined-while-it-was-away.py`.

## How it showed

A whole cluster moved, and every `join` named a node that one member had never heard of. That member was answered every
second, and stayed out for good.

## Cause

It dropped the address of every member that its own map lacked.

## Fix

It also writes to a member whose number is beyond its map's last. A seed may also be a member that the old map calls lost, and
that has since been taken back. So an answer now names the replicas of the system range too, and the asker writes to the
first member in it that it may write to.

## Cost

An answer has up to five more addresses. No format changes.

## Tests

The script, and `a_node_at_a_new_address_follows_a_seed_that_has_joined_in_its_absence`. No test has a seed that was taken back.
