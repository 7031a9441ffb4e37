# A Rust feed that was drained now and then never connected again

Status: fixed.

An independent, model-run test of the fixes to the clients found this in a build between `9552655c` and the next
release, with `a-rust-feed-that-is-drained-now-and-then-never-connects-again.py`.

## How it showed

A consumer took what there was every six seconds. After one restart of its server it got no batch until its timeout.

## Cause

[The fix for dropped futures](a-rust-feed-that-is-polled-with-a-timer-never-leaves-a-frozen-server.md) counted the
time in which nobody polled as the server's silence. Each new call was dropped before it had dialled.

## Fix

No more than half a second of each absence counts.

## Cost

A consumer that polls rarely needs ten polls to leave a frozen server.

## Test

`a_consumer_s_absence_is_not_its_server_s_silence`, in `crates/client/src/feed.rs`.
