# One fast clock beside a stopped node stops all payments with a deadline

This bug is open.

**Who found it.** An independent, model-run test of the promises.

**How it shows.** One replica's wall clock is a minute fast, and another replica is stopped. Every payment with a deadline in ten seconds is refused with ABORTED, although four running nodes agree on the time. Nothing is lost, and no answer is wrong. Release 0.8.0 commits them.

**Cause.** Since [replicas check deadlines](bug-a-resumed-machine-commits-a-payment-whose-deadline-is-past.md), a wall clock counts even where it is outvoted. So the range has only one vote for such a payment.

**Fixes that were weighed.** Neither was built. Letting the samples overrule the wall clock brings the wrong answer back: to a machine that has just resumed, its right clock looks as fast beside old samples as this wrong one does.
A safe fix must bound the time from above with probes that leave after the attempt has come, and hold the vote until a majority of zones has answered. Replicas have no such wait yet.

**Remedy.** Set the clock right, or bring the other replica back.

**Test.** The script of this name in `testing/reproductions/clocks` is expected to fail.
