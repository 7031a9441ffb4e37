# A straggler's stale row outvoted the only replica that had a debit

Status: fixed.

An independent, model-run test of [the witnesses](../decisions/witnesses.md) found it before they were released, with `a-stragglers-stale-row-outvotes-the-only-replica-that-has-a-debit.py`.

## How it showed

One replica had lost a payment, and another had been stopped during that payment and a split. The straggler copied the first, and the two outvoted the sound replica. Four or five of eight confirmed debits were lost.

## Cause

In a comparison, a second-hand replica was a witness of any row that was older than what it had resolved (W10). But this row was old only because its source had no later one.

## Fix

Such a row counts only if every replica's page has it at the same version, as old rows do in a dispute (W9). Otherwise the range halts.

## Test

`a_stale_row_and_its_copy_do_not_outvote_the_replica_that_has_a_debit`.
