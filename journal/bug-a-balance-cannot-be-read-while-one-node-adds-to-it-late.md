# A balance cannot be read while one node adds to it late

An independent, model-run test of known bugs and leads showed this in a build between `9552655c` and the next release,
with `a-balance-cannot-be-read-while-one-node-adds-to-it-late.py`.

## How it showed

One node heard 100 ms late, and sent 150 quiet adds a second to a key. No read of that key was answered in 20 s.
`9552655c` does the same.

## Cause

By a reading of `flow/admission/queues.rs`, reads are refused for as long as any add to their keys is late. That was the
price of [an older fix](bug-quiet-adds-starve-wide-scans.md).

## Fix

**This is open,** and no fix has been tried.

## Test

The script, which is an expected failure.
