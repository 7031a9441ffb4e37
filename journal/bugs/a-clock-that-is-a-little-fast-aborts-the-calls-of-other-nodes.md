# A clock that was a little fast aborted the calls of other nodes

Status: fixed.

**Who found it.** The simulator, in the test of [a clock source that runs fast](one-clock-source-that-runs-fast-ends-every-hold-early.md).

**How it showed.** A call used up its twelve attempts at once, and ended with ABORTED, although all nodes were up.

**Cause.** A write from a faster clock had raised the range's floor past the coordinator's time. A replica answers an attempt below its floor with the decision *invalid*, which names no time. So each new attempt lay below the floor too.

**Fix.** The replica first sends the usual refusal of a late attempt, which has its highest timestamp.

**Cost.** One more small message for such an attempt. No format changed.

**Tests.** `one_clock_that_is_a_little_fast_aborts_no_call` in `schedules/deadlines.rs`, with the mutant `floor-names-no-time`.
