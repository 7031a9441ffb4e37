# Parked writes were deleted while the archive caught up

Status: fixed.

An independent, model-run test of backups and the feed found it, with `parked-writes-are-deleted-while-the-archive-catches-up.py`.

## How it showed

After a transaction had been stuck for 105 s, new writes filled the logs' budget while the holders read their parked files back. Each then dropped all that it had parked, which left a gap.

## Cause

Only what an unresolved span held was parked, so parking ended with the doubt. But the files on the disk lie behind the parked ones, and a log drops only its oldest end.
Parking also shared a thread with shipping, and the order with the stuck write may read the whole parked log.

## Fix

A log goes on parking for as long as any of its segments is parked, on a thread of its own.

## Cost

What is written during the catching up may be uploaded twice. There is one more thread, which wakes 20 times a second.

## Test

`a_log_goes_on_parking_until_what_it_has_parked_is_shipped`, in the change log's tests.
