# After a fork, Python payments got each other's verdicts

Status: fixed.

An independent, model-run test of the clients and connectors found this in `9552655c`, with
`after-a-fork-python-payments-get-each-others-verdicts.py`.

## How it showed

A process read one key and forked. In the child, which made a client of its own, one payment was told another's verdict.
It took grpcio 1.73.1 to 1.78.2.

## Cause

gRPC closes inherited sockets in the child, but kept their connections in a pool that all channels share. A new socket
got the same number, so two connections wrote to it with the same stream numbers.

## Fix

Each channel has a pool of its own. Under a grpcio older than 1.80, a child of a process that has had a client or a feed
is also refused both, since an inherited connection could still write to or close a socket's number. `_forks.py` holds
the rule.

## Cost

Such programs need grpcio 1.80 or later, or must start their workers with `spawn`. Two clients in one process no longer
share connections.

## Test

`test_forks.py`, which gives gRPC an old version's number. The script was run with grpcio 1.73.1 itself.
