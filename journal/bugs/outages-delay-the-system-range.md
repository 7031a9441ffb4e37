# Ordinary outages kept the system range from growing back

Status: fixed.

**How it showed.** In a script by a reader of [the pause before the system range grows again](half-connected-planner.md#the-size-of-the-system-range). After the seventh outage of a fifth node,
the range still had three replicas a minute after the node was back. The twelfth would have cost 68 minutes.

**Cause.** Every shrinking counted as a growth undone, however long ago that growth was, and the count was never lowered.

**Fix.** A growth that has lasted for 160 s sets the count back to zero (`member/planner.rs`).

**Cost.** A dispute between planners that is as slow as that is not damped. No format changes.

**Test.** `the_system_range_grows_back_promptly_after_each_of_many_outages`, with the mutant `bug-regrowth-outages`.

A growth that is held back does not hide the replacement of a dead replica, which a plan puts first. That was read, and not played.
