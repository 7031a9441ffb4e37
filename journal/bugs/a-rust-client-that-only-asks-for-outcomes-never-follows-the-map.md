# A Rust client that only asked for outcomes never followed the map

Status: fixed.

An independent, model-run test of the clients and connectors found this in `9552655c`, with
`a-rust-client-that-only-asks-for-outcomes-never-follows-the-map.py`.

## How it showed

After the three replicas of an id's range had been drained and removed, each `outcome` ended as unknown for ever.

## Cause

Only the answers to transactions made the client fetch a newer map, and a question went only to the old replicas and the
seeds.

## Fix

A question that needs a second node asks for a newer map, and goes on to other nodes of the map.

## Cost

A slow first replica costs a fetch of the map.

## Test

`test_questions_alone_make_a_client_follow_the_map`, in `conformance/test_recovery.py`, which runs against every client.
