# A large transaction stopped a slow consumer for ever

Status: fixed.

An independent, model-run test of the code against its libraries and services found this in `9552655c`, with
`a-large-transaction-stops-a-slow-consumer-for-ever.py`.

## How it showed

A batch of 4 MB took eight seconds to arrive. After five the client called the server silent, and asked for the same
batch again.

## Cause

Rust, Go and Java timed whole messages. Python went by pings, whose answers waited behind the batch.

## Fix

Rust, Go and Java count the bytes that arrive. Python turns off the pings by which gRPC sizes its window. Those that
find a dead server are sent only when no bytes arrive.

## A failed fix

Python first doubled its patience after each silence, up to 160 s. It fetched part of such a batch several times, and was
slow to leave a server that really was silent.

## Test

`test_a_large_batch_on_a_slow_link_is_no_silence`, in `conformance/test_feed.py`, which runs against every client.
