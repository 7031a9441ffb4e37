# A resumed machine committed a payment whose deadline was past

Status: fixed.

**Who found it.** An independent, model-run test of clocks, slow links and many ranges, with `a-resumed-machine-commits-a-payment-whose-deadline-is-past.py`.

**How it showed.** A machine was suspended for eight seconds. Captures that were sent to it six seconds after their deadline committed, with timestamps from before the suspension.

**Cause.** The monotonic clock leaves a suspension out, so the samples of both peers were eight seconds slow, and outvoted the node's right wall clock. No replica compared a timestamp with a clock.

**Fix.** A replica casts no vote for a timestamp that meets a deadline which passed over 0.1 s ago by its own clocks (`crates/protocol/src/deadline.rs`). Its refusal names its time, so the next attempt is declined.
One right clock in the quorum is enough. Also, samples lapse when the wall clock steps a second ahead, so that other requests are stamped by the present.

**Fixes that were rejected.** A check at the coordinator alone would miss a machine whose wall clock stood still too, as a paused virtual machine's does. Judging the guard by each replica's clock would let replicas disagree.

**Cost.** An attempt that reaches a majority over 0.1 s after its deadline is now declined, where it could commit. No format changed, and the check works as soon as the replicas run this build.

**Tests.** `a_resumed_machine_declines_a_late_capture_even_if_its_wall_clock_stood_still` and `a_resumed_machine_stamps_by_the_present` in `schedules/deadlines.rs`, and seeds with `--with suspension`. Every simulated run now checks its commits against the true time.

**Two holes in the first fix** were found by a second reading. A request with a deadline and no key asked no replica, so a machine on which both clocks had stood still called it met. It now goes to the first range, which must be up for it.
The other hole was [a replica that restarts](a-restarting-replica-follows-a-slow-clocks-vote.md). The test of the first is `a_deadline_without_a_key_is_not_left_to_a_machine_that_stood_still`.

**Since then,** [a check by the coordinator](replicas-that-lose-power-follow-a-slow-clocks-vote.md) has replaced that of the replicas.
