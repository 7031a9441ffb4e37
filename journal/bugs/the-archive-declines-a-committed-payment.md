# The archive declines a payment that was answered as committed

Status: fixed.

**Found by** an independent, model-run test of the slices, in five of five runs on real processes.

**How it showed.** One replica had a wrong balance, declined a payment that the others committed, and was killed. Both others restarted. It came back and was the
first to reach the archive. The feed said "guard failed", an export had the old balances, and `verify` ended with 0.

**Cause.** A mark took a quorum's floors to mean that the writes below them had been compared. But the checks for a straggler are kept only in memory,
and only 2,048 of them. Nothing compared a slice itself.

**Fix.** From version 11, [a second log must bear each slice out](../decisions/two-logs-for-each-slice.md), which has the options and the cost. At version 10 too, a replica that has
restarted or fallen behind proves the rows behind its uncompared verdicts before it marks further. That was the finder's patch. It does not cover a forged seal, or version 9.

**Tests.** `cuts/confirmation.rs` among the schedules, with the mutants of C8. `the_sums_of_a_forged_balance_that_never_rests_reach_no_slice` was an expected failure, and now passes.
