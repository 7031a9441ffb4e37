# A restarting replica followed a slow clock's vote

Status: fixed.

**Who found it.** A model-run second reading of [the replicas' check of deadlines](a-resumed-machine-commits-a-payment-whose-deadline-is-past.md). Its author had noted the case for a power cut, but a plain restart was enough. Two independent, model-run tests then showed it on real processes.

**How it showed.** In the simulator. A machine whose clocks had stood still voted for a late capture, while both other replicas were down. One of them started again, and the capture committed, seven seconds after its deadline.

**Cause.** At every start a replica casts the votes that its peers have, in case it has lost them (R14). That path did not look at deadlines.

**Fix.** It abstains from an undecided attempt whose deadline has passed, if no fast path can bind it. That is so if its anchor or its token proves the disk whole, or if some voter is known not to have voted for the id. An operator's `trust` is no such proof.

**Fixes that were rejected.** Always abstaining would undo a payment that took the fast path in time, and was confirmed, just before a power cut. A vote at the deadline itself would let one fast clock drag the timestamps.

**Cost.** An attempt that was in time, but still undecided when a replica starts after its deadline, may now be declined. No format changed.

**Tests.** `a_replica_that_restarts_does_not_follow_a_slow_clocks_vote` and `a_lost_vote_is_cast_again_after_the_deadline` in `schedules/deadlines.rs`, with the mutants `deadline-recollected`, `deadline-undoes-a-vote` and `deadline-trusted-disk`. On real processes, `clocks/a-restarted-replica-votes-for-a-payment-whose-deadline-is-past.py`.

**What was left.** A replica whose disk is unproven still had to follow the vote. [The fix for that](replicas-that-lose-power-follow-a-slow-clocks-vote.md) has replaced this one and its mutants.
