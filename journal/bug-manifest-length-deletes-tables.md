# One flipped bit in the manifest had sound tables deleted

This is fixed for a wrong length, and for a manifest whose end is read as zeros once the journal has been trimmed. It is open for the rows of a copy that was installed since.

**How it showed.** In a test by a second reader of [the check of the manifest](bug-manifest-read-for-ever.md). A bit in the length of one of its records was wrong for one start. The store opened without a report of damage, and its newer tables were gone.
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

## A manifest that ends in zeros

A manifest that was read as zeros from the start of a record to the end of the file had the same tables deleted, and so did one with other bytes in the whole of a header. A crash can leave just those bytes, so to refuse them would cost
a sound node all its rows after a power cut.

**Fix.** The journal tells the two apart, since it never begins after the mark of a store that has merely crashed. A start already looks at the mark before it opens the tables for writing. If the journal cannot replay from there, all rows are lost in any case.
If the folder then has a table that the manifest does not name, the start gives up all the tables instead of opening them (`keep_unnamed_tables` in `store/src/damage.rs`). A later start that reads the manifest rightly takes the rows back.

**Tests.** `a_manifest_whose_end_is_read_as_zeros_has_no_table_deleted` was expected to fail and now passes. `a_manifest_whose_end_is_read_as_zeros_at_one_start_costs_no_row` in `crates/node/src/replay.rs` plays a node's own start, and fails without the fix.
By hand, three real processes each had zeros for their manifest's last three records, and then one was restarted with its manifest right. Without the fix all ranges stayed down. With it they came back with every row.

**Cost.** Such tables now take room until an operator deletes them, or the node needs the room and its peers hold its ranges. A node that has lost all its rows, and is killed while it writes a table before it has stored its first mark,
keeps one more such folder, which it would not need. No format has changed.

**A second reading** tried to make a sound node give up its tables, and could not. The look at the mark reads the same note as the open, so tables are given up only at a start that would have reported all rows lost anyway.
On real processes, no start reported damage or kept a folder in three minutes of kills and power cuts, three of kills, full disks and failed writes, 300 kills around a first start, or 160 of a node without load.
A node whose tables had been deleted was killed 100 times, each within 150 ms of its start. It kept three folders before it stored a mark, and became whole. Such a node was not tried on a full disk.

## What is left

If the journal still has all that follows the older mark, nothing speaks against the manifest, so the newer tables are deleted and the replay writes their rows again. But it cannot bring back a copy that was installed since and whose files a flush has released,
or rows that were taken back from originals that are gone. Those are reported as lost, and stay so once the manifest reads rightly. To keep the unnamed tables after every crash until the replay has ended might mend that, and was not tried.
`a_manifest_whose_end_is_read_as_zeros_has_no_table_of_a_recent_copy_deleted` is expected to fail.
