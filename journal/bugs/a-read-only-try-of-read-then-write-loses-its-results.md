# A try of `read_then_write` that only read lost its results

Status: fixed.

An independent, model-run test of earlier suspicions found this in `9552655c`, with
`a-read-only-try-of-read-then-write-loses-its-results.py`.

## How it showed

A try that wrote was stale, and the next only read. Its answer was lost, and the receipt was a committed replay without
results. Go read a balance of 0 from it.

## Cause

All four clients kept the first try's id, so the resend of the read was a replay.

## Fix

A try that only reads drops an id that the client has made, and first cancels it if it is in doubt. A saved id must get
an outcome, so there the client first reads without the id. At first it read again after a replay, which
[never ended on a busy key](a-repeated-read-then-write-never-learns-that-it-has-paid-a-busy-account.md).

## Cost

One more request in those two cases.

## Test

`test_a_try_that_only_reads_has_its_results`, in `conformance/test_truth.py`, which runs against every client.
