# One fast clock beside a stopped node stops all payments with a deadline

Status: fixed.

**Who found it.** An independent, model-run test of the promises.

**How it shows.** One replica's wall clock is a minute fast, and another replica is stopped. Every payment with a deadline in ten seconds is refused with ABORTED, although four running nodes agree on the time. Nothing is lost, and no answer is wrong. Release 0.8.0 commits them.

**Cause.** Since [replicas check deadlines](a-resumed-machine-commits-a-payment-whose-deadline-is-past.md), a wall clock counts even where it is outvoted. So the range has only one vote for such a payment.

**Fix.** The coordinator [probes the replicas' clocks](replicas-that-lose-power-follow-a-slow-clocks-vote.md) after the request has come. If those that answer disagree, it probes a few nodes of each zone too. The payment goes on if most of them find it in time, in at least two zones.

**A fix that was rejected.** Letting old samples overrule the wall clock brings the wrong answer back: to a machine that has just resumed, its right clock looks as fast beside them as this wrong one does.

**Cost.** While the replicas disagree, a payment with a deadline takes a further round trip. With only three nodes there is no third clock, and the payment [has to be refused](../decisions/what-no-clock-can-tell.md).

**Tests.** `one_fast_clock_beside_a_stopped_replica_refuses_no_deadline` and `a_slow_zone_does_not_outvote_the_only_other_that_runs` in `schedules/deadlines.rs`, and the script of this name in `testing/reproductions/clocks`.
