# The command line ignored an id that was given twice

Status: fixed.

An independent, model-run test of the clients and connectors found this in `9552655c`, with
`the-command-line-ignores-an-id-that-is-given-twice.py`.

## How it showed

`tessera txn` with the same `--id` twice paid under a fresh id on each run, and `tessera outcome` called the given id
cancelled.

## Cause

The option collected all its values in one list, and any length but two counted as no id.

## Fix

A repeated `--id` is refused with code 2. No other option takes a fixed number of values.

## Cost

None.

## Test

`an_id_that_is_given_twice_is_refused`, in `tests/commands/data.rs`.
