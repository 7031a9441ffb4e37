# Nearly full disks confirmed writes that a healthy archive never got

Status: fixed.

An independent, model-run test of the operator's tools found it, with `nearly-full-disks-confirm-writes-that-a-healthy-archive-never-gets.py`.

## How it showed

As disks filled, all nodes stopped logging and went on confirming writes.

## Cause

The log had no room below one and a half reserves, and writes are refused only below one.

## Fix

The log may take half a reserve, and gives that up only as the headroom becomes critical. A log that drops unshipped writes now raises an alarm.

## Cost

While the archive is away, writes may be refused half a reserve sooner.

## Test

`a_disk_that_still_takes_writes_has_room_to_log_them`, in the store's tests.
