# A mirror in a published database stopped for good

Status: fixed.

An independent, model-run test of the fixes to the clients found this in a build between `9552655c` and the next
release, with `a-mirror-in-a-published-database-stops-for-good.py`.

## How it showed

In a database with a publication for all tables, the follower ended at its first write, and again at each restart.

## Cause

[The fix for long keys](a-key-within-the-mirrors-limit-stops-it-for-good.md) took the table's primary key away.
PostgreSQL refuses updates of a published table that has no replica identity.

## Fix

The table has `REPLICA IDENTITY FULL`.

## Cost

Under logical replication, each update also logs the old row.

## Test

`test_a_table_with_a_primary_key_is_converted`, in `test_mirror.py`.
