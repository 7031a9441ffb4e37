# Lost rows did not come back through more than four kept folders

**How it showed.** Rows were unreadable for a while, and meanwhile the node gave up all its tables, or its notes of later writes, four more times. Once all could be read again the rows stayed lost, although the kept folders had them and every later write.

**Cause.** [The way back](bug-unreadable-sector.md) is a chain of kept folders. The search listed every chain, and their number can grow exponentially, so it stopped at four folders.

**Fix.** What a folder has for a key, and which folders its notes lead on to, does not depend on the chain by which the search came to it. So the search asks each folder about each key only once, and needs no limit (`store/src/damage/ways.rs`).
It reads a folder's rows or notes before it relies on them. Otherwise a folder that cannot be read could take the place of a sound one that leads to the same rows.

**Why no row is stale.** The rule for each link is unchanged: the notes must begin no later than the folder beneath them ends, and only the writes after that end are laid over it. However long the chain, its notes thus cover every batch from
the first folder's mark on, and the topmost note of a cell is its last write.

**Tests.** In `crates/store/tests/damage/given_up.rs`, `rows_come_back_though_all_tables_were_given_up_four_times_since` was expected to fail and now passes.
`rows_come_back_through_a_dozen_folders_and_more_boots_than_any_of_them_saw` is new. The model in that file now takes the number of faults from `FAULTS`. With many, rows can stay lost in it because it starts again and again without a flush,
so that its journal forgets who wrote the live tables. A node flushes at every other start at the latest.
On real processes, `rows-that-were-unreadable-for-a-while-stay-lost.sh` with `HIDES=manifest AGAIN=5` fails without the fix and passes with it.

**Cost.** A start that takes rows back reads them twice. No format has changed.
