# A moment of full disk at an adoption ended the node

Status: fixed.

An independent, model-run test of floods and failing disks found it, with `a-moment-of-full-disk-at-an-adoption-ends-the-node.py`.

## How it showed

One link of a table into RocksDB's folder got ENOSPC during a replay. The node exited with 74.

## Cause

That error waited in the drain's thread. A flush came first, and got "an earlier table could not be adopted", which is no lack of room.

## Fix

The store keeps the cause of a failed adoption, and every later one repeats it. That also covers the drain that frees a short disk, whose own error nobody hears.

## Cost

Nothing.

## Test

`every_offer_after_a_failed_one_gives_its_cause`, in the store.
