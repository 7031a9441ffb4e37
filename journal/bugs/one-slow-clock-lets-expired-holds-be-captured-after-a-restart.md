# One slow clock let expired holds be captured after a restart

Status: fixed.

**Who found it.** An independent, model-run test of clocks, slow links and many ranges, with `one-slow-clock-lets-expired-holds-be-captured-after-a-restart.py`.

**How it showed.** Two of three nodes came back after half a minute, one with a clock that was an hour slow. A capture committed fifteen seconds after its deadline.

**Cause.** Of two votes on the time the lower wins, so both nodes went on from their last timestamp. That keeps the order, but a deadline needs an upper bound on the time.

**Fix.** In [the replicas' check](a-resumed-machine-commits-a-payment-whose-deadline-is-past.md), a replica's own wall clock counts even where it is outvoted. If only that clock has passed the deadline, the refusal names no time, and the client gets ABORTED with a message about the clocks.
The test also showed such a node stamping below its own floors, twelve times in vain. It now first observes its ranges' timestamps.

**Fixes that were rejected.** Taking the higher of two votes would let one fast clock drag all timestamps ahead. Letting samples overrule the wall clock is unsafe, since packets that were held up make all of them slow.

**Cost.** A replica whose clock is fast casts no vote for deadlines within its lead, so those requests take the slow path. If another of the three replicas is down or fast too, they are refused until that ends.

**Tests.** `a_deadline_between_two_clocks_is_refused_until_a_third_is_heard` and `one_fast_clock_ends_no_hold_early` in `schedules/deadlines.rs`.
