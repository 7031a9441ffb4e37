# A fast clock source added to the tolerance

Status: fixed.

**Who found it.** The author of [the fix for a fast clock source that is cut off](a-fast-clock-source-that-was-cut-off-ends-every-hold-early.md), who wrote it down as a limit.

**How it showed.** In the simulator, one machine took the timestamps further ahead than the 2 s that are promised.

**Cause.** A node believes its own clock within 2 s of the median. But the median is made of samples that run on with the monotonic clock for up to three seconds, so what that gained came on top.

**Fix.** A node remembers the latest time that another zone has told it, with nothing added. Its own time runs on to at most 2 s past that. A zone whose clock is far behind sets no such ceiling, and neither does a lead that is left from a jump of all clocks.

**Fixes that failed.** At first the ceiling also cut short the lead after a jump of all clocks. Then a node at its ceiling stamped requests without asking for the time, and those lay below the floors and ended as unknown.

**Cost.** A node asks for the time before a request after two seconds of silence, and not three. No format changed.

**Test.** `a_fast_clock_source_adds_nothing_to_the_tolerance` in `schedules/deadlines.rs`, with the mutant `clock-ceiling`.
