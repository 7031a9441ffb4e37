# A wrong row that was read was not found

Status: fixed.

An independent, model-run test of every promise found it, with `a-wrong-row-that-is-read-is-not-found.py`. [Witnesses](../decisions/witnesses.md) has the design and its cost.

## How it showed

A wrong balance was served for half a minute by gets and scans, with no alarm.

## Cause

A lone get has no attempt, and so no check. A scan's check leaves out its pages, and a read's check was given up if one of its keys was absent.

## Fix

Two witnesses must give the same row or page (W8). Whoever sees two that differ has an attempt read that key, which W1 compares (W9). That attempt must not be marked as read-only, since such a one has no check of a missing row or an outcome.
A read that two sound replicas answer first is right, and may leave the third's row unnoticed.

## Cost

Every voter reads each scan, and sends its page.

## Test

`no_read_gives_a_wrong_row_and_each_has_it_repaired`, and `a_write_returns_no_value_that_only_one_replica_has_found`.
