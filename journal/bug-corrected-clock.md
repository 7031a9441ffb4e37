# A corrected clock hid a committed outcome

**How it showed.** One machine ran a node and an application, and its clock was two days ahead for ten seconds. A payment made then committed.
Once the clock was right, every node answered OUT_OF_RANGE to a query for its outcome, to a peek and to a resend, for the next 47 hours.
A payment that had timed out could be neither learned nor cancelled. `testing/reproductions/answers/a-corrected-clock-hides-a-committed-outcome.sh` shows it.

**The cause.** A coordinator refused every request whose id was over an hour ahead of the fastest clock that it knew. That time falls again when
a clock is set right, and the refusal came before any look at the outcome row.

**The fix.** The limit exists only so that no row is kept for ever. So the clocks now decide whether a row may be written, and never whether one is read
(`crates/protocol/src/coordinator/ahead.rs`).

- A peek is never refused for being ahead.
- A transaction or a close that is too far ahead becomes a *recall*, which reads the row in the order of the range. With a row it is answered
  as it would be anyway, ALREADY_EXISTS included. Without one it gets OUT_OF_RANGE, with a message of its own.
- An id may be closed up to a week and two hours ahead. And one clock lets an id run only up to a week and an hour ahead of the cluster's time.
  So whatever one wrong clock may have let run, every node can close.

**What was not chosen.** Admitting by the believed time alone does not help when most clocks were ahead, and refuses right ids when most are behind.
Closing any id, however far ahead, would let a caller fill the disks with rows that nobody can delete.

**The tests** are in `testing/sim/tests/schedules/clocks.rs`: `a_corrected_clock_hides_no_outcome`, `an_id_that_a_wrong_clock_would_have_let_run_can_be_closed`
and `an_id_that_is_too_far_ahead_to_be_closed_does_not_run_by_one_wrong_clock`, with the mutants `R8-ahead-*`. The simulator also fails if an id is refused as ahead that is not.

**The cost.** Refusing an id that is ahead takes a round of votes, where it took none. A caller that closes such ids keeps their rows for eight days, and not for one.
A claim has two more kinds of intent, on the wire and in the journal.

**What remains.** If most clocks were over a week ahead, or the coordinator had heard no other zone, an id from that time that did *not* run can be closed only by a node
that still knows of such a time. Elsewhere a peek says that it has no outcome.
