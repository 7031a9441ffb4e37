# A Go or Rust function that panicked hid the payment that it had made

Status: fixed.

An independent, model-run test of the clients and connectors found this in a build between `9552655c` and the next
release, with `a-go-or-rust-function-that-panics-hides-the-payment-that-it-has-made.py`.

## How it showed

A capture had committed and deleted its hold. The repeated call panicked on the absent value, where Python and Java gave
the replay.

## Cause

A panic made the client confirm its reads, but not ask for the outcome.

## Fix

A panic is a failure like any other. It goes on only if the reads held together and nothing has run under the id, which
is then cancelled.

## Cost

If the cluster does not answer, the call ends in an error, and the panic is lost.

## Test

`test_a_repeated_call_is_a_replay_whatever_its_function_does`, in `conformance/test_truth.py`, which runs against every
client.
