# A wrong balance emptied a guarded scan of another range

Status: fixed.

An independent, model-run test of [the witnesses](../decisions/witnesses.md) found it before they were released, with `a-wrong-balance-empties-a-guarded-scan-of-another-range.py`.

## How it showed

A read had a guard on the wrong row, and a scan in another range. It was answered as committed, with none of five rows.

## Cause

The ranges of a read rule by the first part that they hear. The other range heard that the guard had failed, and so read nothing. The coordinator learned from two witnesses that the guard held, and took two empty results for two equal pages.

## Fix

A coordinator that finds a read committed, and has no results for a share that must have some, runs it again. The wrong replica is outvoted meanwhile, since the guard's row is in the check.
Having ranges wait for two parts of a read would not have been enough, since one part is believed when no second can be had.

## Test

`a_wrong_balance_empties_no_guarded_scan_of_another_range`.
