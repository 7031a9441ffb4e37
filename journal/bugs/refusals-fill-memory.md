# The records of refusals fill a flooded node's memory

Status: fixed.

A model-run developer found this while writing a test for [the known flood of small requests](bounds-add-up.md).
With one node down and `--fence 30s`, nodes that were told of 1 GiB refused a flood of puts of 50 bytes from 64 MiB of
records on, as they should. They still grew by 32 MiB a second, and passed their limit within 30 s.

## Cause

A refused attempt must still be decided *invalid*, which leaves a record of about 900 bytes. Those do not count against
the account, or a full node would stay full by refusing. They were forgotten only by the usual rounds, after about two
fences, so a node remembered over a million of them.

## Fix

A replica that remembers over 256 attempts without a body has its next round within a second of the last
(`hasten_after_refusal` in `replica/floors/rounds.rs`). The same flood now peaks at about 580 MiB in 80 s.

## What was no bug

With ample memory that flood had taken 2.4 GiB, and nobody had found where. A profile of one node's page faults put
about 1.8 of its 3 GiB in the store's cache of small rows, which `--block-cache` bounds and which follows the node's
memory. The rest was records, packets and blocks for the dead node. So a node with 6.5 GiB or more still grows by
gigabytes under any flood of new keys, and that is what its budgets allow.

## Cost

A range that refuses a flood fences attempts after one or two seconds, whatever `--fence` says, so slower ones are tried
again. The records are bounded by time and not by bytes: a node keeps about three seconds of refusals. No format has changed.

## Tests

`a-flood-of-small-requests-beside-a-dead-node-takes-gigabytes.py`, which fails without the fix, and
`the_records_of_refusals_are_soon_forgotten…` in `schedules/weight.rs`, with the mutant `refusals-forgotten`.

`floods-over-large-values-pass-a-nodes-memory-limit.py` and `floods-of-many-operations-pass-a-nodes-memory-limit.py` send
28 floods to nodes that are told of 1 GiB, with the load of an independent, model-run stress test. The highest peak was
600 MiB, on four cores that the three nodes shared with the load.
