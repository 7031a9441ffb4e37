# Restarts beside a stuck payment left a gap in the archive

Status: fixed.

A script of the simulator had shown it as a stated limit. An independent, model-run test of every promise then showed it on real processes, with `restarts-beside-a-stuck-payment-leave-a-gap-in-the-archive.py`.

## How it showed

One payment was in doubt. Each of its range's three nodes was killed once, missed ten writes, and took a copy. The archive got a lasting gap that held all 30 confirmed writes, although each was in two logs.

## Cause

A log counts as whole only up to its last mark, and a copy ended it there. No mark can pass a stuck attempt, so each copy threw away all that its replica had logged since the payment began.

## Fix

A replica that installs a copy now says below which time the copy brings nothing that its old rows lacked. That is its forgotten floor, cut back to the first exception which the copy has and it has not. The log keeps the times up to there as *awaited*, and later marks close them, since the stuck attempt is then applied and logged as any other is.

A stuck quiet add needs more. Its sum is put right by the deltas of the adds that passed it, and some of those came with the copy. So the replica also logs the old rows that the stuck attempts add to, and the slice begins those sums again from there.

## What was tried or weighed first

Marks with exceptions were the first idea. They would repeat up to 65,536 ids in each tick, and the log would still have to learn which of them a copy has. The replica knows that at the install, and one time says it all.

## Cost

The log has a new kind of note, so this works only under version 9. An install waits for the rows that stuck adds go to. A replica that lacks a stuck attempt's body, has lost rows or has dropped them for room still ends its log at the last mark, and so does one that crashes between the install and the next write of its log. Another replica must then have those times.

Other orders of the same faults [still left a gap](restarts-make-stragglers-break-their-logs.md).

## Test

`copies_beside_a_stuck_attempt_leave_no_gap`, `an_add_that_was_stuck_through_copies_is_shipped_with_the_sum_of_its_order` and `a_copy_that_has_the_stuck_attempt_ends_the_log_before_it`, in the simulator's scripts. The first replaces the script that expected the gap.
