# A repair never ended between a rising ledger and a falling one

Status: fixed.

An independent, model-run test of [the witnesses](../decisions/witnesses.md) found it before they were released, with `a-repair-never-ends-between-a-rising-ledger-and-a-falling-one.py`.

## How it showed

A dead node's successor had its copy, and got no vote while 2,500 rows a second were written under rising and falling keys. Even an idle range of 30 MB waited 25 s, at 20 ms between the nodes.

## Cause

The learner waited for its mark to end for as long as pages were borne out. Here the span that was left grew at both ends.

## Fix

It waits for 5 s in all if a replica is down, and otherwise for 30 s. Waiting is needed for no answer, since the mark stays.

## What is left

Under such a load the mark itself does not end, so the range's answers need its two other replicas while those are up.

## Test

`a_repair_does_not_wait_until_a_large_range_is_compared`.
