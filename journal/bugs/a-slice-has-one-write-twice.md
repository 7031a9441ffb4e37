# A slice had one write twice

Status: fixed.

An independent, model-run test that combined the simulator's features found it, in seed 4101600152 of `9552655c`, with
`--tallies --stars --lanes --archive --with wrong-row,move,split,merge --opted-out`. On real processes it was seen once: the node could not ship, and another did.

**Cause.** The node gave a range up, and got it back 50 ms later, with a copy from a replica that lagged. It applied some writes again, and logged them again.
A slice took every logged write of its keys and times.

**Fix.** A frame of the log now ends where a span is cleared, and the slicer knows those places. A write from before one counts only if the log was whole for its time by then,
and it then replaces a later line of the same write. No add passes another across one. The heads already had all this, so no form changes.

**A failed fix.** The first try put the edge at the start of each break's frame. But that frame also has the last writes before the break. If one of those had been passed by an add in the frame before,
both were shipped with wrong sums, after any move. Its tests, and 400 seeds, passed, since they write a frame for nearly every batch. The new storms over real nodes found it within eight seeds:
the log's disk hung for two seconds, and two nodes' slices disagreed.

**Not taken.** Dropping either of two equal lines is not enough. Each has the sum of that replica's order, and the adds of the first stay would pass for passers in the second.

**Cost.** One more frame for each range that leaves.

**Test.** `writes_that_are_logged_again_after_their_range_has_come_back_are_shipped_once` and `adds_get_their_serial_sums_when_their_range_leaves_and_comes_back`, among the change log's tests.
Later changes have shifted the seed. With only the first try laid on `9552655c`, it passes. Forty-eight scripted moves to a lagging node and back never brought the repeat about.
