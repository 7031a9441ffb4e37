# A comparison read rows that were lost

Status: fixed.

**How it showed.** One storm of `testing/sim/tests/comparisons.rs` failed with "reads lost rows". A node began a comparison in the very turn in which a copy had made its damaged replica current.

**Cause.** The comparer looks in its own store to choose where a page ends. A replica is current as soon as its copy is journaled, which is a sync before the store has it. The rows only chose the page's end, so no finding was wrong.

**Fix.** The comparer looks only once the store has the copy, and otherwise asks for the page without looking.

**Test.** `a_comparison_reads_no_lost_rows_while_their_copy_is_on_its_way_to_the_store`, with the mutant `bug-sized-too-soon`. The fix costs nothing.
