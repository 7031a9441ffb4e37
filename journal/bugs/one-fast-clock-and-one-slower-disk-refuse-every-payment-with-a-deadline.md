# One fast clock and one slower disk refused every payment with a deadline

Status: fixed.

**Who found it.** Two independent, model-run tests of [the replicas' check of deadlines](a-resumed-machine-commits-a-payment-whose-deadline-is-past.md), which had brought the bug in. It was in no release.

**How it showed.** All three nodes were up. One wall clock was an hour fast, and another node's syncs took 20 ms. Nearly every payment with ten minutes to spare was refused with ABORTED, at every node, for as long as the clock was wrong.

**Cause.** The replica with the fast clock refuses, which needs no sync, and so comes first. With one vote and one refusal, a coordinator waited only 1 to 10 ms for the third answer, and then gave the attempt up.
That suits a refusal which a new timestamp mends. This one was the same each time.

**Fix.** A voter that would refuse the next attempt too counts as absent (`VoteCount::unable`). The coordinator then waits for the others as long as it would beside a dead node. The same rule mends [the veto of a replica that is cut off](a-replica-that-is-cut-off-from-its-fellows-vetoes-their-transfers.md).

**Cost.** If the third replica has just died, the refusal comes only once that is noticed, and the attempt holds its keys until then. No format changed.

**Tests.** `one_fast_clock_and_one_slow_disk_refuse_no_deadline` in `schedules/deadlines.rs`, the mutant `split-by-a-fast-clock`, and the script of this name in `testing/reproductions/clocks`.
