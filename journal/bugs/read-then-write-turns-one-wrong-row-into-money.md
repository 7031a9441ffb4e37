# `read_then_write` turned one wrong row into money

Status: fixed.

An independent, model-run test of every promise found it, with `read-then-write-turns-one-wrong-row-into-money.py`. [Witnesses](../decisions/witnesses.md) has the design and its cost.

## How it showed

One replica had 9,000,000 in place of 1,000,000, and all nodes were up. The guide's `pay_interest` left 1,900,000 on every replica, and `tessera check` passed.

## Cause

One replica answered the read. The premise tests only the row's version, which was right, so all replicas applied an amount that was worked out from the wrong value.

## Fix

No read rests on one replica (W8). The other voters read the cell too, and send a hash of their row. If the hashes differ, the read goes by consensus, where it needs two equal results.
The finder proposed a premise that covers the value. That would have changed every client, and left a plain read wrong.

## Cost

A read keeps its one round trip, but every voter loads the row.

## Test

`no_read_gives_a_wrong_row_and_each_has_it_repaired`, and the harsh storms, whose clients write what they have worked out from a read.
