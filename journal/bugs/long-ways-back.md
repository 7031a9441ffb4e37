# Lost rows did not come back through more than four kept folders

Status: fixed.

**How it showed.** Rows were unreadable for a while, and meanwhile the node gave up all its tables, or its notes of later writes, four more times. Once all could be read again the rows stayed lost, although the kept folders had them and every later write.

**Cause.** [The way back](unreadable-sector.md) is a chain of kept folders. The search listed every chain, and their number can grow exponentially, so it stopped at four folders.

**Fix.** What a folder has for a key, and which folders its notes lead on to, does not depend on the chain by which the search came to it. So the search asks each folder about each key only once, and needs no limit (`store/src/damage/ways.rs`).
It reads a folder's rows or notes before it relies on them. Otherwise a folder that cannot be read could take the place of a sound one that leads to the same rows.

**Why no row is stale.** The rule for each link is unchanged: the notes must begin no later than the folder beneath them ends, and only the writes after that end are laid over it. However long the chain, its notes thus cover every batch from
the first folder's mark on, and the topmost note of a cell is its last write.

**Tests.** In `crates/store/tests/damage/given_up.rs`, `rows_come_back_though_all_tables_were_given_up_four_times_since` was expected to fail and now passes.
`rows_come_back_through_a_dozen_folders_and_more_boots_than_any_of_them_saw` is new. The model in that file now takes the number of faults from `FAULTS`. With 12, seed 8 left rows lost, because the model started again and again without a flush,
so that its journal of four boots forgot who wrote the live tables. A node cannot get there. Unless its journal was trimmed since its last start, which takes a flush, it flushes before it adds a boot (`Replay::will_trim`), so the author
of its tables is among the last three of its 32 boots. A second reader saw that seed pass with a journal of 32 boots, and 40 seeds pass with such flushes, which the model now makes whenever `FAULTS` is set.
The models flush only after they have added the boot, and go on if that fails. So a long run of failed flushes can still make their journal forget, as it did in one of about 460 stories of a wider model that also cut manifests and made holes. None gave a wrong row.
That is [the models' fault alone](long-ways-back-forget-their-authors.md#failed-flushes).
On real processes, `rows-that-were-unreadable-for-a-while-stay-lost.sh` with `HIDES=manifest AGAIN=5` fails without the fix and passes with it.

**Cost.** A start that takes rows back reads them twice. No format has changed.
