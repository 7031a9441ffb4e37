# A second loop over a Go feed repeated its transactions

Status: fixed.

An independent, model-run test of earlier suspicions found this in `9552655c`, with
`a-second-loop-over-a-go-feed-repeats-its-transactions.py`.

## How it showed

After `NotAppliedError`, a consumer ranged over the same feed again, and booked every payment twice.

## Cause

Each loop made a new request from the first cursor.

## Fix

The feed keeps the cursor of the last batch that it gave, as those of the other clients do.

## Cost

None.

## Test

`test_a_second_loop_goes_on_after_the_first`, in `conformance/test_feed.py`, which runs against every client.
