# Copies of a Go transaction paid the wrong account

Status: fixed.

An independent, model-run test of earlier suspicions found this in `9552655c`, with
`copies-of-a-go-transaction-pay-the-wrong-account.py`.

## How it showed

A program copied a debit with `payment := *debit`, and added a different credit to each copy. All three payments
committed, and the last payee got all the money.

## Cause

The copies' slices shared their spare capacity, so each appended over the others' steps. A copy of `Reads` likewise kept
its premises to itself.

## Fix

The copies share a count of the steps in their buffer. Only the first to claim the next step appends in place, and the
others move to a buffer of their own. Copies of `Reads` share their premises. Python's transactions are immutable,
Rust's own their bytes, and Java's cannot be copied.

## Fixes that were not taken

A pointer from the transaction to itself would miss a copy that is assigned back to its original.

## Cost

One atomic operation for each step.

## Test

`test_copies_of_a_transaction_go_their_own_ways`, in `conformance/test_truth.py`, which runs against every client.
