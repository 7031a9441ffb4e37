# A passing 404 made nodes delete their parked writes

Status: fixed.

An independent, model-run test of backups and the feed found it, with `a-passing-404-makes-nodes-delete-their-parked-writes.py`.

## How it showed

A gateway answered one read in three with 404 for 20 s, while holders read their parked logs back. Each dropped its log and deleted the files from the bucket, which left a gap.

## Cause

One 404 counted as a lost file if the next request found the archive's label. The log then dropped all segments up to that one. Among them was the only mark of the range that had been stuck, so all its later writes went too.

## Fix

A parked file is absent only if a listing lacks it too, and is given up only after five minutes of orders have all failed on it. Wrong bytes get the same patience. Even then the heads stay, so only the times up to that file's end are lost.

## Cost

If a parked file is really gone at every holder, shipping stands still for five minutes or more before it goes on behind the gap. The nodes report that as a failure.

## Test

`a_parked_file_is_given_up_only_after_minutes_and_costs_no_later_write`, in the change log's tests.
