# Copies in quick succession left a gap beside a stuck payment

Status: fixed.

An independent, model-run test of the fixes to the backup found it, with `quick-restarts-beside-a-stuck-payment-still-leave-a-gap.py`.
[Reading the backlogs back](restarts-make-stragglers-break-their-logs.md) mended its plain story, but not `NO_BACKLOG=1`, in which all three replicas must take copies.

**Cause.** The second replica went down just after the first was back. Its log counted only up to its forgotten floor, which trails by seconds, and the first one's
new log began after all that it had heard of. Only the third had the time between. Its copy brought the stuck payment, whose timestamp it never learnt, so its log could vouch for nothing since.

**Fix.** The first two logs now meet, in three steps.

- A copy leaves a log intact up to the floors that were reached, and not only those that were forgotten.
- A voter installs its copy only once a quorum has reached the copy's end. It fences there, and waits three seconds at most.
- Its new log begins exactly at that end.

Some quorum applies the stuck payment, and one of its members was up at any time, so their logs then have everything.

**Not taken.** Marks with exceptions do not help by themselves: the third replica would still have to learn what the exception wrote, and when.
Its peers have forgotten that. If they kept the exception unforgotten, a block could replay a later write before it. Logging the effects that come with a copy fails for quiet adds, whose sums follow the source's order.

**Cost.** While an archive is set, a straggler's copy is installed up to three seconds later. It does not wait if the range needs it. A floor that was reached just before a crash may not have been
compared with another replica. The first step needs version 9.

**What is open.** If the second replica goes down before the first has its copy, only the third executes for a moment. A gap remains if that one then takes a copy with the stuck payment. `overlapping_restarts_leave_no_gap_though_the_last_copy_has_an_attempt_that_was_stuck` shows that, and is expected to fail.

**Test.** `quick_restarts_leave_no_gap_though_the_last_copy_has_an_attempt_that_was_stuck` in the simulator's scripts, with a mutant for each step.
