# `read_then_write` declined on balances that never existed

Status: fixed.

An independent, model-run test of the clients and connectors found this in `9552655c`, with
`read-then-write-declines-on-balances-that-never-existed.py`.

## How it showed

While money moved between two pockets, a function read both, found them empty and raised. The call passed that on and
cancelled its saved id.

## Cause

Each read is a transaction of its own, and only a try that was sent tested them together. That was so in all four
clients.

## Fix

When a function fails after reading two keys or more, or its try is rejected, the client sends the premises alone. If
one fails, the function runs again. That includes a panic in Go or Rust, and a failed assertion in Java.

## Cost

One more read before such a failure is passed on. If that read gets no answer, the call ends in `NotApplied` or
`Unknown`.

## Test

`test_a_function_that_fails_on_reads_of_two_moments_runs_again`, in `conformance/test_truth.py`, which runs against
every client.
