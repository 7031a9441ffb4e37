# Short outages of the bucket kept a base from ever ending

Status: fixed.

An independent, model-run test of backups and the feed found it, with `short-outages-of-the-bucket-keep-a-base-from-ever-ending.py`.

## How it showed

The bucket was away for 5 s in every 20. `backup start` never returned, and the bucket filled with copies of the range's beginning.

## Cause

The first failed upload ended the base, and the next try began at the range's first row.

## Fix

The node keeps the part that it has built, and tries it again each second for as long as the base is wanted. It reports the failure meanwhile.

## Cost

One part stays in memory during an outage. A restart or a change of the range still begins the base again.

## Test

`backups::bases::a_base_goes_on_with_the_part_whose_upload_has_failed`.
