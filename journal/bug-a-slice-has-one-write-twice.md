# A slice had one write twice

An independent, model-run test that combined the simulator's features found it, in seed 4101600152 of `9552655c`, with
`--tallies --stars --lanes --archive --with wrong-row,move,split,merge --opted-out`. On real processes it was seen once: the node could not ship, and another did.

**Cause.** The node gave a range up, and got it back 50 ms later, with a copy from a replica that lagged. It applied some writes again, and logged them again.
A slice took every logged write of its keys and times.

**Fix.** The slicer now knows where the log's breaks lie among its frames. A write from before a break counts only if the log was whole for its time by then,
and it then replaces a later line of the same write. Adds pass each other only between two breaks. The heads already had all this, so no form changes.

**Not taken.** Dropping either of two equal lines is not enough. Each has the sum of that replica's order, and the adds of the first stay would pass for passers in the second.

**Cost.** None that was measured. If the log could not be written from the leaving until the return, both breaks lie in one frame. The repeats are then still dropped, but such a sum may be wrong.

**Test.** `writes_that_are_logged_again_after_their_range_has_come_back_are_shipped_once` and `adds_that_are_applied_again_after_a_break_give_the_serial_values`, among the change log's tests.
Later changes have shifted the seed. With only this rule laid on `9552655c`, it passes. Forty-eight scripted moves to a lagging node and back never brought the repeat about.
