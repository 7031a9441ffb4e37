# A guarded read under a saved id committed without its results

Status: fixed.

An independent, model-run test of the fixes to the clients found this in a build between `9552655c` and the next
release, with `a-guarded-read-under-a-saved-id-commits-without-its-results.py`.

## How it showed

A first call of `read_then_write` returned a read with a guard. The guard came true just then, and one answer was lost.
The receipt was COMMITTED, and had no results.

## Cause

[An earlier fix](a-repeated-read-then-write-never-learns-that-it-has-paid-a-busy-account.md) brought this, in all
four clients. They run such a read first without the id, and gave its results to the replay without a look at its
verdict.

## Fix

If that read was declined and the replay is committed, the client reads again. A guard that has become false once more
by then still leaves a replay without results.

## Cost

One more request in that case.

## Test

`test_a_read_whose_guard_has_just_come_true_has_its_results`, in `conformance/test_truth.py`, which runs against every
client.
