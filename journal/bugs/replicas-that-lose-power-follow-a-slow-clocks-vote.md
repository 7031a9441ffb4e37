# Replicas that lost power followed a slow clock's vote

Status: fixed.

**Who found it.** The author of [the fix before it](a-restarting-replica-follows-a-slow-clocks-vote.md) knew of it, and the simulator met it in 8 of 1,000 seeds, where it was excused. An independent, model-run test then showed on real processes that two clean restarts were enough.

**How it showed.** A machine stood still with both its clocks, was sent a capture seconds after its deadline, and voted for it. Both other replicas restarted, and the capture committed.

**Cause.** Each replica checked the deadline as it voted, so a late attempt could get one vote. To a replica that may have lost votes, that looks just like a payment which took the fast path in time and was confirmed. It has to follow (R14). No rule at the restart can tell the two apart.

**Fix.** The check comes before the first vote. The coordinator holds the call, and probes the replicas of the home key. An echo is written after the request has arrived, so a right clock on it bounds when the request was sent. The call is stamped once a quorum has found it in time. Probes already carried the time, so no format changed, and the fix works before `finalize` at each upgraded coordinator.

The replicas' check and the abstention at a restart are deleted. The latter could undo a confirmed payment, on a disk that had lost votes and was trusted by an operator.

**Fixes that were rejected.** Abstaining unless two voters have the vote would lose a confirmed payment of which one disk still has a record. Denying such attempts the fast path costs a sync as well as the round trip, and an older coordinator would still take it.

**Cost.** Every request with `before_unix_ms` takes one more round trip between nodes. The requests of one turn share their probes. Other requests pay nothing. A request that was checked in time is no longer declined if its coordinator then stands still, which the contract has always allowed.

**Tests.** `replicas_that_lose_power_do_not_follow_a_slow_clocks_vote` and `a_late_resend_is_checked_as_its_first_call_was` in `schedules/deadlines.rs`, the mutants in `deadlines.toml`, and `clocks/cleanly-restarted-replicas-vote-for-a-payment-whose-deadline-is-past.py`. The seeds excuse no late commit any more.
