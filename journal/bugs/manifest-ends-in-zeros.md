# A manifest whose end was read as zeros had sound tables deleted

Status: fixed.

This is fixed, except for the rows of a copy that was installed since the journal was last trimmed.

**How it showed.** In a test. A manifest that was read as zeros from the start of a record to the end of the file had its newer tables deleted, as [one with a wrong length](manifest-length-deletes-tables.md) had. So did one with other bytes in the whole of a header.

**Cause.** A crash can leave just those bytes, so RocksDB takes the records before them for the whole manifest. To refuse them would cost a sound node all its rows after a power cut.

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
`a_manifest_whose_end_is_read_as_zeros_has_no_table_of_a_recent_copy_deleted` was expected to fail, until [both were kept for longer](../decisions/keeping-what-a-replay-needs.md).
