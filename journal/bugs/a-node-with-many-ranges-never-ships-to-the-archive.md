# A node with many ranges never shipped to the archive

Status: fixed.

An independent, model-run test of clocks, slow links and many ranges found it, with `a-node-with-many-ranges-never-ships-to-the-archive.py`.

## How it showed

With 500 ranges and a tick of 100 ms, or 4,500 and the usual tick, `backup start` waited for ever, and no slice was written.

## Cause

A node fences eight ranges in a turn, and ships only after a pass over all of them. Each new tick began that pass again at the first range, so a pass that was longer than a tick never ended.

## Fix

A pass keeps its bound until it has ended. Beyond 2,048 ranges a turn fences more of them, so that a pass takes at most 256 turns.

## Cost

Such a node ships once for each pass, and not for each tick. With 8,192 ranges a transaction may wait behind 32 fences.

## Test

`ranges_are_archived_though_a_pass_over_them_takes_longer_than_a_tick`, in the simulator's scripts.
