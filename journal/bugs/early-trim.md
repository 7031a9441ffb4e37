# A start could trim away records that it had yet to write again

Status: fixed.

**How it showed.** In the simulator, a node that crashed during several starts in a row forgot a vote and applied effects. It voted anew for the same attempt, and gave a copy that made its taker halt.

**Cause.** A start with many records goes on with an unfinished checkpoint. When the last of them fitted its first batch, it asked for the trim to that checkpoint at once. A trim takes effect when the batch that it
names is synced, and that one was long synced. So the trim could be durable without the records.

**Fix.** Such a start trims at once only if it had nothing to write again. Otherwise the trim waits for the sync, as in any other checkpoint, or is made by the next start.

**Test.** `a_crash_before_the_last_records_are_written_again_loses_none` in `testing/sim/tests/schedules/crash_loops.rs`, with the mutant `start-early-trim`.

**Cost.** In a crash loop the journal may be trimmed one life later.
