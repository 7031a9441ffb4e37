# One block that stayed bad kept a whole span lost

Status: fixed.

**How it showed.** By reading, and then in tests. A lost span was [taken back](unreadable-sector.md) whole or not at all. So one bad block of a copy kept the rest of that range lost, and one bad block or one table that could not be opened
kept all the rows of tables that had been given up. Sectors that had come back gave nothing while one between them had not.

**Cause.** The rebuild ended at the first read that failed, and was not tried for any smaller span.

**Fix.** The search first reads the rows, and the notes of later writes, of each span (`store/src/damage/readable.rs`). When a read fails, the index of the table that it names shows where the bad blocks end, and the read goes on from there.
A table whose end is bad is passed over by the keys that the manifest gives it. Only the keys that could be read in all families, and in every folder of the way, are rebuilt. The others stay lost, and are tried again at the next start.

**Why no row is stale.** The first read only chooses the spans. Each is then rebuilt by the same rules as before, through RocksDB, which fails if any table that may have one of its keys cannot be read there.
Tables that were given up are now opened even if one of them is bad at its end, as originals always were.

**Tests.** These fail without the fix: `a_block_of_a_copy_that_stays_bad_keeps_only_its_own_rows_lost`, `the_sectors_that_return_give_their_rows_back_though_one_between_them_stays_bad`,
`a_block_that_stays_bad_in_tables_that_were_given_up_keeps_only_its_own_rows_lost` and `a_deep_table_that_cannot_be_opened_keeps_only_its_own_rows_lost`, all under `crates/store/tests/damage/`.
`no_row_is_ever_wrong_however_many_sectors_and_manifests_are_hidden` compares the store with a model while sectors of live and kept tables come and go.
Two tests that demanded the larger loss [were changed](../measurements/changed-tests.md). On real processes, `rows-that-were-unreadable-for-a-while-stay-lost.sh` with `HIDES=manifest STAYS=1` fails without the fix and passes with it.

**Cost.** The last key before a bad block stays lost with it, since a read looks one key ahead. Each start reads every bad block once, and the first of each run twice.
A start may now write most of a store again where it used to leave it to copies from peers, and takes that much longer. No format has changed.

## What is left

At first nothing was taken back while a table was missing, or one of level 0 or of a copy was bad at its end. [Such a table is now passed over](one-bad-table-keeps-all-rows-lost.md).
