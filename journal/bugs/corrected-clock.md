# A corrected clock hid a committed outcome

Status: fixed.

**How it showed.** One machine ran a node and an application, and its clock was two days ahead for ten seconds. A payment made then committed.
Once the clock was right, every node answered OUT_OF_RANGE to a query for its outcome, to a peek and to a resend, for the next 47 hours.
A payment that had timed out could be neither learned nor cancelled. `testing/reproductions/answers/a-corrected-clock-hides-a-committed-outcome.sh` shows it.

**The cause.** A coordinator refused every request whose id was over an hour ahead of the fastest clock that it knew. That time falls again when
a clock is set right, and the refusal came before any look at the outcome row.

**The fix.** The limit exists only so that no row is kept for ever. So the clocks now decide whether a row may be written, and never whether one is read
(`crates/protocol/src/coordinator/ahead.rs`).
A transaction, a close or a peek that is too far ahead becomes a *recall*, which reads the row in the order of the range. With a row it is answered
as it would be anyway, ALREADY_EXISTS included. Without one it gets OUT_OF_RANGE, with a message that says that the id has no outcome so far.

**A fix that failed.** The first form also let such an id be closed up to a week ahead, and answered NOT_SEEN to a peek. That broke the contract, by which GetOutcome refuses
an id that is over an hour ahead as Transact does, and a conformance test caught it. Closing any id would also let a caller fill the disks with rows that nobody can delete.

**What was not chosen.** Admitting by the believed time alone does not help when most clocks were ahead, and refuses right ids when most are behind.

**The tests** are in `testing/sim/tests/schedules/clocks.rs`: `a_corrected_clock_hides_no_outcome`, with the mutant `R8-ahead-hidden`, and
`an_id_that_is_ahead_of_every_clock_is_given_no_outcome`. The simulator also fails if an id is refused as ahead that is not.

**The cost.** Refusing an id that is ahead takes a round of votes, where it took none. A claim has two more kinds of intent, on the wire and in the journal.

**What remains.** An id from the time of the wrong clock that did *not* run cannot be closed until it is less than an hour ahead, as the contract demands. Until then no new call can run it either,
but one that was already under way may still commit, and the next question then says so.
