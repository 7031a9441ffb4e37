# Forked Python workers crashed if gRPC's fork support was off

Status: fixed.

An independent, model-run test of the fixes to the clients found this in a build between `9552655c` and the next
release, with `forked-python-workers-crash-if-grpcs-fork-support-is-off.py`.

## How it showed

With `GRPC_ENABLE_FORK_SUPPORT=0`, every worker that made a client of its own died of a signal.

## Cause

[The rule for forks](forked-python-workers-that-make-their-own-client-crash.md) took it for granted that gRPC resets
its state in a child.

## Fix

Such a child is refused a client, with advice.

## Cost

None.

## Test

`test_forks.py`.
