# A prune on a wrong clock deleted what it should have kept

Status: fixed.

An independent, model-run test of every promise found it, with `a-prune-on-a-wrong-clock-deletes-what-it-should-keep.py`.

## How it showed

`backup prune --keep 7d`, on a machine whose clock was eight days ahead, deleted all history before the newest base.

## Cause

It counted back from its own clock.

## Fix

It counts back from the earlier of its clock and the archive's newest restorable time, and so does its search for repeats.

## Cost

An archive that is no longer written keeps the last `--keep` of its history for good. A prune reads the heads since the newest base once more.

## Test

`a_prune_counts_back_from_the_archives_own_time_if_the_clock_is_later`, in the archive's tests.
