# A copy of the wrong replica confirmed an overdraft

Status: fixed.

An independent, model-run test of every promise found it, with `a-copy-of-the-wrong-replica-confirms-an-overdraft.py`. [Witnesses](../decisions/witnesses.md) has the design and its cost.

## How it showed

One replica had a wrong balance. Another got a new disk, or was merely stopped during a split. About half of its copies came from the wrong replica. The two confirmed an overdraft, and outvoted the only sound one.

## Cause

Agreement counted nodes. A copy's source was compared only for a learner, and only while all old replicas were up.

## Fix

Whoever takes rows is second-hand until two witnesses bear them out, and seconds nobody meanwhile (W5, W6). A replica that still has its disk keeps the values that it had resolved, and so can settle the difference (W10).

## What failed

Marks alone were too weak. Two sound stragglers each copied the wrong replica, all voters then agreed, and money was made with no disk lost. Hence W10.

## Cost

A wrong row beside a lost disk halts its range until an operator chooses.

## Test

`two_parts/secondhand.rs`, `the_replacement_of_a_dead_replica_makes_no_money` and `the_repair_of_a_dead_replica_spreads_no_wrong_row`, of which the last two were expected failures.
The script now plays the operator after a lost disk, and also demands every payer's right balance.
