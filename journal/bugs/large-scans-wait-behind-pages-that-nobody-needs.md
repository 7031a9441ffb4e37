# Large scans waited behind pages that nobody needed

Status: fixed.

The test `answers_that_nobody_reads_are_bounded` found it in [the witnesses](../decisions/witnesses.md), before they were released.

## How it showed

One caller sent thousands of scans of 5 MB. Another's request then ended as unknown, in two runs of three.

## Cause

A scan used to be read on its coordinator alone. Now both fellows sent their pages too, far more slowly than they read them, and admission sees only the queue for the disk.

## Fix

Results that must wait for a link send a digest ahead. If that fits what the coordinator has from another replica, it answers, and withdraws the pages.

## Test

`a_digest_seconds_a_large_page_only_if_that_is_right`, and that test.
