# A stuck payment let new replicas copy a wrong row unchecked

Status: fixed.

An independent, model-run test of every promise found it, with `a-stuck-payment-lets-new-replicas-copy-a-wrong-row-unchecked.py`. [Witnesses](../decisions/witnesses.md) has the design and its cost.

## How it showed

The number of replicas was raised to five while a transaction was in doubt for 50 s. A wrong row got a second vote, with all its range's nodes up.

## Cause

A page with a key in doubt cannot be compared, and after 30 s the learner gave up the comparison for good.

## Fix

The learner still votes after 30 s, but its mark stays until the page is compared (W5, W7). One page that comes to nothing no longer keeps the weekly comparison from the later ones.

## Test

`the_mark_outlasts_time_restarts_a_split_and_a_move`. Every seed also demands that no mark is left at its end.
