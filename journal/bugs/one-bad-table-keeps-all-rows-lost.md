# One table that was missing, or bad at its end, kept all rows lost

Status: fixed.

**How it showed.** In tests that were expected to fail. Such a table costs a node all its tables, and the node took no row back from the others. Nor did a copy that could not be installed give any row back while its seal, or the end of one of its tables, stayed bad.

**Cause.** RocksDB opens all of level 0 for any read of a family. A missing table was taken for a sign that the manifest had lost records. A read of the note of losses, which most stores never wrote, went through every table of notes.
And a kept copy was opened whole or not at all, by a seal that had no spare.

**Fix.** One rule holds for all of them: a table that cannot be opened is left out, and nothing is taken back that it may have held.

- Tables that were given up are opened again in a folder of links, under a copy of their manifest that goes on to delete the bad ones of level 0 (`store/src/damage/passing_over.rs`). The kept files are not changed, so a table that returns gives its rows back at the next start.
- A manifest with zeros in the midst of its records is refused outright, for live tables too (`store/src/tables/manifest.rs`). So a missing table is no longer needed as a sign of that.
- The note of losses is written again with each mark, so that the older tables of notes are not needed.
- A kept copy is opened without its bad tables, whose keys its seal gives. Each copy has a second seal, `seal-2`.

**Why no row is stale.**

- The manifest gives the first and the last key of each table, its tombstones included. Those keys stay lost in all families. No other key can have an entry in that table, so leaving it out changes no other read.
- The edited manifest is used only if RocksDB then names exactly the other tables, at their levels.
- The mark, the reach, their authors and the losses are read with all the tables in place. So that read fails if it needs a bad table, and never gives an older note. If a table that is left out may have notes of later writes, none of that folder's is used.
- A manifest that has lost its end may name tables that a compaction has deleted since. It still shows [a state that a crash could have left](a-short-manifest-opens-a-hole.md), which is used only if the noted writes go back to its mark.
- A replay compares the spare seal with the journal's hash if the first is damaged, and drops the copy if it is another's.

**One more bug** showed on the way, which the refusal above mends: [a manifest with a gap gave older rows](manifest-with-a-gap.md).

**Tests.** Three tests in `given_up.rs` and `copies.rs` were expected to fail and now pass. `crates/store/tests/damage/passing_over.rs` has more, and `no_row_is_ever_wrong_whichever_tables_are_missing` compares the store with a model while tables of any kind vanish and return.
Six tests that demanded the larger loss [were changed](../measurements/changed-tests.md).

**What failed.** The edited manifest was at first padded with zeros where a record did not fit its block, which the refusal above took for a gap. Records are now split as RocksDB splits them (`a_table_is_left_out_wherever_in_its_block_the_manifest_ends`).

**Cost.** A seal takes one more small file and one more sync. Each mark reads and writes one more note. A start that has lost rows reads the index of each table of level 0 that was given up, and of each table of a kept copy.
No format's version has changed: an earlier version reads the note as it is, and ignores the second seal. Copies and notes that it wrote have no spare, and are needed as before.

**A second reading** looked for a stale row through range tombstones in a table that is left out, missing tables of deeper levels, an old manifest, older notes and the spare seal. It found none in the passing over of tables,
and [one in a kept copy](bad-seal-hides-a-foreign-copy.md). It also played the tests again and again on busy cores, and on a disk that was over four fifths full, where clears start compactions.
None failed in over a hundred runs. Nor did `random_damage.rs` in 246 runs and about 270 other seeds, although the timing of compactions makes its stories differ from run to run.

## What is left

The keys from the first to the last of a table whose end stays bad remain lost, although its blocks of rows are sound. A table that a drain wrote spans every key that was written at the time, so on a busy node that can be nearly all.
Its blocks could be found again by their checksums. But only the end says whether the table has range tombstones, and one bad sector there takes those too. Rows that were read without them could be ones that had been cleared. So this was rejected, and no code was written for it.

All rows stay lost while the newest table of notes cannot be opened, since no other says how far the rows go. The mark before it is of use only while the journal still goes back to it, and says nothing of the batches that came later.

Both now hold only for a table that has no [spare of its end](a-table-whose-end-stays-bad-keeps-its-rows-lost.md).
