# A prune deleted parked writes that were being shipped

Status: fixed.

An independent, model-run test of backups and the feed found it, with `a-prune-deletes-parked-writes-that-are-being-shipped.py`.

## How it showed

A transaction was stuck for longer than `--keep`. A prune that ran during the catching up deleted parked files, and times within `--keep` could never be restored.

## Cause

It took all that was parked before its bound for shipped, since that lay before the newest restorable time. But a range that is resolved gets a new base at once, far ahead of its slices.

## Fix

Parked files are pruned only if the slices of all keys run without a break from just before the bound to the newest restorable time. Nodes ship the oldest first, so they have passed the bound by then.

## Cost

Files that a crash has left in `parked/` stay while there is a gap within `--keep`.

## Test

`what_is_parked_stays_until_the_slices_have_caught_up`, in the archive's tests.
