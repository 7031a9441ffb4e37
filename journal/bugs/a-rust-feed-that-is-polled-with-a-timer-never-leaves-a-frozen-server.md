# A Rust feed that was polled with a timer never left a frozen server

Status: fixed.

An independent, model-run test of the clients and connectors found this in `9552655c`, with
`a-rust-feed-that-is-polled-with-a-timer-never-leaves-a-frozen-server.py`.

## How it showed

A consumer awaited `Feed::next` for two seconds at a time. It dialled its first server, which was frozen, for ever.

## Cause

The call, and the times of the silence and of the first failure, lived in the future that was dropped.

## Fix

They are fields of the feed, so the next future goes on where the last one ended.

## Cost

None.

## Test

`a_feed_that_is_polled_with_a_timer_leaves_a_frozen_server`, in `crates/client/src/feed.rs`.
