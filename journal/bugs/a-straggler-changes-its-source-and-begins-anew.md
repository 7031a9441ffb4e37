# A straggler behind a narrow link changed its source, and began anew

Status: fixed.

The simulator's script of narrow links found this when another change had shifted its timing.

## How it showed

A node that had missed 12 MB in four ranges was sent 23 MB.

## Cause

On a narrow link, echoes wait behind blocks, so a source seems quiet just after it has delivered one. The replica then asked
whichever holder echoed first. Its place in a run of blocks holds only for one source, so the other began its run anew.

## Fix

The source of the last block is kept for as long as an open request to it would be waited for.

## Cost

If that source falls silent between two blocks, the replica waits twice as long as recent blocks took before it asks another.

## Test

`a_node_that_returns_behind_a_narrow_link_is_sent_little_more_than_it_missed`, unchanged.
