# A large transaction stopped a slow consumer for ever

An independent, model-run test of the code against its libraries and services found this in `9552655c`, with
`a-large-transaction-stops-a-slow-consumer-for-ever.py`.

## How it showed

A batch of 4 MB took eight seconds to arrive. After five the client called the server silent, and asked for the same
batch again.

## Cause

Rust, Go and Java timed whole messages. Python went by pings, whose answers waited behind the batch.

## Fix

Rust, Go and Java count the bytes that arrive. Python's gRPC does not show them, so that client doubles its patience
after each silence, up to 160 s, until a batch with transactions has come.

## Cost

Python fetches part of such a batch several times, and may raise `NotApplied` meanwhile; another loop over the same feed
goes on. After several silent servers in a row it takes longer to leave the next.

## Test

`test_a_large_batch_on_a_slow_link_is_no_silence`, in `conformance/test_feed.py`, which runs against every client.
