# Restarts within one long tick left a gap in the archive

Status: fixed.

An independent, model-run test of the operator's tools found it, with `restarts-within-one-long-tick-leave-a-gap-in-the-archive.py`.
With a tick of a minute, each of three nodes was killed once and took a copy. The archive had a lasting gap, though each write was in two logs.

**Cause.** A copy ends a log at its last mark, and marks are rounded down to whole ticks. So each copy gave up all that was logged since the tick began.

**Fix.** A replica makes one more mark, without rounding, just before it installs a copy. That needs no new form.

**Cost.** One more slice for each such copy. A log still ends at its replica's floors, which trail its writes by about a second.

**Test.** `copies_within_one_long_tick_leave_no_gap` in the simulator's scripts, with the mutant `C4-copy-ends-at-the-tick`.
