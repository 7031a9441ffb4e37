# A repeated `read_then_write` never learnt that it had paid a busy account

Status: fixed.

An independent, model-run test of the clients and connectors found this in a build between `9552655c` and the next
release, with `a-repeated-read-then-write-never-learns-that-it-has-paid-a-busy-account.py`.

## How it showed

A refund had committed. Each repeated call ran for its whole timeout and ended in `Unknown`, for as long as a key that
its function read was busy.

## Cause

Two earlier fixes brought this, in all four clients. Each added a read with premises and without the id: one to confirm
a failed function, and one to get the results of a replay. A stale read began another try, so the id was never asked
about.

## Fix

After any stale try, a client peeks at an id that is in doubt, and returns its outcome as a replay. A try that only
reads under a saved id gets its results before it is sent under the id, and not afterwards.

## Fixes that were not taken

Returning a replay without results whenever they could not be read again would have let a lost answer take the results
from a first call.

The first form also returned a cancelled id as a replay, in place of the function's own error. Go's and Java's unit
tests caught that.

## Cost

One more request for each stale try under a saved id, and for each such try that only reads.

## Test

`test_a_repeated_call_is_a_replay_whatever_its_function_does`, in `conformance/test_truth.py`, which runs against every
client.
