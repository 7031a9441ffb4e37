# One clock source that ran fast ended every hold early

Status: fixed.

**Who found it.** An independent, model-run test of [the fix for a clock source that jumps](one-machines-clock-jump-expires-every-id-and-stops-all-writes.md).

**How it showed.** Both clocks of one machine ran 1.5 times as fast as they should. The timestamps of all nodes gained 0.3 s in every second. After 40 s a sound node declined a capture that had ten seconds to spare.

**Cause.** The last timestamp that a node has observed runs on with its monotonic clock, less an eighth. The others observed what the fast node stamped, and no sample of their clocks held it back.

**Fix.** To such a node, the median of the clocks keeps falling back in small steps. It adds those up (`Clock::drift`). While the sum is over a quarter of a second, a timestamp that leads the clocks does not run on at all.

**A fix that failed.** At first the timestamps stood still only until they had given back what the median had fallen. That passed the script, but not the simulator: the other nodes carried each peak on while the fast one paused, and handed it back. So the lead still grew.

**Cost.** None for clocks that run at the right rate. No format changed.

**Tests.** `a_clock_source_that_runs_fast_moves_no_timestamp` in `schedules/deadlines.rs`, the mutant `clock-drift`, and the script of this name in `testing/reproductions/clocks`.
