# New replicas copied a busy account's wrong balance, and paid an overdraft

Status: fixed.

An independent, model-run test of leads from the simulator found it, with `new-replicas-copy-a-busy-accounts-wrong-balance-and-pay-an-overdraft.py`. [Witnesses](../decisions/witnesses.md) has the design and its cost.

## How it showed

The number of replicas was raised to five under steady payments from 100 ms away. Where both learners had copied the wrong replica, the merchant could pay out five times its balance.

## Cause

[Every comparison of the merchant's page was refused](a-busy-accounts-wrong-balance-is-never-compared.md), and [after 30 s the learner voted unchecked](a-stuck-payment-lets-new-replicas-copy-a-wrong-row-unchecked.md).

## Fix

Both causes are mended, as those notes tell. Either fix alone keeps the copy from seconding its source.

## Test

The script, and the tests in those two notes.
