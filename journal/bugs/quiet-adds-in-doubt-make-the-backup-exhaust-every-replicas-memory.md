# Quiet adds in doubt made the backup exhaust every replica's memory

Status: fixed.

An independent, model-run test of backups and the feed found it, with `quiet-adds-in-doubt-make-the-backup-exhaust-every-replicas-memory.py`.

## How it showed

A merchant's quiet adds passed some that were in doubt, for 90 s. When those ended, each replica of the merchant's range grew by over a gigabyte, and did so again after a restart.

## Cause

A slice puts right the sums of each pair of adds of which one has passed the other. It appended a new value to its buffer for every pair.

## Fix

Each key keeps running sums of the passed adds and of their passers, and each line is put right once. Memory and time now go by the adds, and not by the pairs.

## Cost

Nothing.

## Test

`memory_goes_by_the_adds_and_not_by_the_pairs_that_have_passed_each_other`, in the change log.
