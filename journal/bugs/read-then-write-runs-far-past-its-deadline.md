# `read_then_write` ran far past its deadline

Status: fixed.

An independent, model-run test of the clients and connectors found this in `9552655c`, with
`read-then-write-runs-far-past-its-deadline.py`.

## How it showed

With a timeout of 2 s, a Rust call that read 30 keys over a slow network took six times as long. A Python call whose
function raised late took nearly twice as long.

## Cause

In Rust each read had a whole timeout of its own. In Rust and Python, so had the question about the outcome.

## Fix

Every request of the call has the call's deadline, as in Go and Java.

## Cost

A function that fails at the deadline under a saved id ends in `Unknown`, since no time is left to cancel the id.

## Test

`test_one_deadline_covers_all_of_a_read_then_write`, in `conformance/test_truth.py`, which runs against every client.
