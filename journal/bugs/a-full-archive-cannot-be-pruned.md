# A full archive could not be pruned

Status: fixed.

An independent, model-run test of the operator's tools found it, with `a-full-archive-cannot-be-pruned.py`.

## How it showed

The archive's volume was full of old values. Every `backup prune` failed and deleted nothing, so the backup stood still.

## Cause

A prune first stores a note of the time that it prunes up to, and gave up if that failed.

## Fix

If the note cannot be stored, the prune deletes what it has found unneeded all the same, and tries the note again after each step. It fails at the end if the note is still missing.

## Cost

Until the note is there, a reader of a pruned time is told of a gap, and not that it was pruned.

## Test

`a_full_bucket_is_pruned_and_then_takes_the_note_of_that`, in the archive's tests.
