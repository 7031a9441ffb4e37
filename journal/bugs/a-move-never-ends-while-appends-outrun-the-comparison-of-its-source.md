# A move never ended while appends outran the comparison of its source

Status: fixed.

An independent, model-run test of clocks and slow links found it, with `a-move-never-ends-while-appends-outrun-the-comparison-of-its-source.py`. [Witnesses](../decisions/witnesses.md) has the design and its cost.

## How it showed

A range took 5,000 ledger rows a second under rising keys. A learner 20 ms away had its copy within seconds, and never got its vote.

## Cause

The comparison went from the first key to the last, one page at a time, and the last key ran away from it.

## Fix

Each page is taken from either end of what is left, at random. A page from the far end covers the place where rows are appended, and the rest no longer grows.
Besides, [the learner's whole wait is bounded](a-repair-never-ends-between-a-rising-ledger-and-a-falling-one.md).

## Test

`a_mark_ends_although_rows_are_appended_faster_than_pages_are_compared`.
