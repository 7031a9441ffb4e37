# A majority in one zone stopped its clock and its backup

Status: fixed.

An independent, model-run test of the fixes to the clocks found this in a build between `9552655c` and the next release,
with `a-majority-in-one-zone-stops-its-clock-and-its-backup.py`.

## How it showed

Three of five replicas were in one zone, and the other two zones died. Payments committed with timestamps that stood
still, nothing was archived, and a later export at some time had payments from after it.

## Cause

The fix for a clock source that runs fast stops the time of a node that hears no other zone. It took for granted that
one of three zones cannot commit alone.

## Fix

That rule applies only if the other zones have enough nodes for a majority of a range's replicas.

## Cost

In such a zone, a clock source that runs fast is not bounded while the others are silent. A majority that was moved into
one zone [still met the bug](a-repair-into-one-zone-stops-the-clock-and-the-backup.md).

## Test

The script.
