# One flipped bit in the manifest had sound tables deleted

Status: fixed.

This is fixed. [A manifest whose end is read as zeros](manifest-ends-in-zeros.md) did the same, and that is fixed only in part.

**How it showed.** In a test by a second reader of [the check of the manifest](manifest-read-for-ever.md). A bit in the length of one of its records was wrong for one start. The store opened without a report of damage, and its newer tables were gone.
The journal had been trimmed, so their rows were reported lost, and no wrong row was served. But they stayed lost once the bit was right again, which matters if no other replica has them.

**Cause.** A length that points beyond the end of the file is what a crash leaves, so RocksDB takes the records before it for the whole manifest, and never looks at the checksum. It then deletes the manifest, and every table that those records do not name.
Any of the high bits of any length in the last 32 KiB can do that.

**Fix.** If a record is too long for its block, `store/src/tables/manifest.rs` tries its checksum with each shorter length. If one holds, the record is whole and no crash has cut it, so the manifest is reported as damaged.
The repair then writes the manifest again with that length, and keeps the damaged file. No row is lost.

**Tests.** In `crates/store/tests/passing_faults.rs`, `a_flipped_bit_in_the_length_of_a_manifests_record_has_no_table_deleted` fails without the fix, and `a_manifest_whose_last_record_is_cut_short_opens` shows that a crash is not taken for damage.
`a_length_in_the_manifest_that_stays_wrong_costs_no_row` is for a bit that does not pass.
Three real processes that each had such a bit for good came back with every row. The loss itself was not staged there.

**A fix that failed.** At first the repair gave up all the tables, and took their rows back once the bit was right. On three real processes that stopped a range where the same bit had cost nothing before,
since it was in the last record and the journal still had all that followed. A bit that stayed wrong would have stopped it for good.

**Cost.** Such a bit now costs the node one repair.
A record that a crash has cut short passes for whole once in 2³² for each of its bytes. No format has changed.

**A second reading** compared the wrong lengths that are put right with those that RocksDB reports by itself, and found no gap and no false alarm. It staged no new case.
