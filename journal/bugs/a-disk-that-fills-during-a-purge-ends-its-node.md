# A disk that filled during a purge ended its node

Status: fixed.

An independent, model-run test of floods and failing disks found it, with `a-disk-that-fills-during-a-purge-ends-its-node.py`.

## How it showed

A disk was full for five seconds while a purge padded the journal. The node exited with 74.

## Cause

The purge got the ENOSPC. The journal's own thread then got "an earlier sync failed", which is no lack of room.

## Fix

The journal keeps its first error, and every later sync repeats it. The node then waits for room, as after any such write.

## Cost

Nothing.

## Test

`every_sync_after_a_failure_gives_its_cause`, in the journal's tests.
