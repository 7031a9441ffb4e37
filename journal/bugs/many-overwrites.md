# A range with many overwrites was never repaired

Status: fixed.

**How it showed.** A range took overwrites more than twice as fast as its rows could be copied. The newcomer kept up with all of them, and the copy would have ended in a minute, but it was given up each time. The range
stayed on two replicas for as long as the load lasted. The reproduction is `testing/reproductions/moves/a-range-with-many-overwrites-is-never-repaired.py`.

**The cause.** `is_outrun` (`replica/catch_up/outgoing.rs`) called a copy endless once its tail had come to twice the rows and 256 MiB. Only writes that add rows move the end of a pass away.

**The fix.** That rule now applies only once the pass has read twice what the range was known to hold. The store's estimate is of compressed and flushed bytes, and may be far too low. So a source also remembers
how much it had read when it last gave a copy up, which is a true lower bound. Each try from that source then gets twice as far as the last, and one of them ends.

**The tests** are `a_copy_ends_beside_overwrites_that_are_five_times_as_fast` and `a_drain_ends_beside_overwrites_although_the_size_of_its_range_is_underestimated`, with the mutants `bug-overwrites` and `bug-underestimate`.

**A fix that failed.** Going by the estimate alone did not help rows that compress more than twofold.

**What it cost.** A copy that really is endless is given up later, after twice the range's size has been read, and its tail lies on the taker's disk meanwhile. An underestimated range needs a try for each factor of two, from each source that is chosen, and a
source forgets what it learned when it restarts. The old rule also happened to end a copy whose source had stopped reading; [the taker now sees to that](source-hangs.md). A range that *grows* faster than its rows are copied has [a note of its own](copy-outrun-at-the-rate-limit.md).
