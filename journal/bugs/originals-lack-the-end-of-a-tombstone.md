# Lost rows never came back if a range tombstone lay beneath them

Status: fixed.

**How it showed.** By reading RocksDB's merging iterator, and then in a test. A copy is installed above a tombstone that deletes the old rows of its span. If a block of that copy was unreadable for a while,
its rows were never taken back in a store of more than a few tables, although every byte could be read again.

**Cause.** [The originals](unreadable-sector.md) link only to the tables in which the lost keys lie, and the next. But a read that meets a range tombstone seeks the tombstone's end in all the tables beneath it,
even if that is far beyond the keys that it wants. The table there was not linked, so the read failed at every start, and compaction soon deleted the table.

**Fix.** The repair reads the tombstones of each table that the read comes to, and counts their ends among the keys that are sought, until that adds no table (`store/src/damage/sought.rs`).
If a table's tombstones cannot be read, all its keys count.

**Test.** `the_originals_have_the_tables_in_which_a_tombstone_above_them_ends` in `crates/store/tests/damage/room.rs` fails without the fix. It was not played on real processes.

**Cost.** The originals hold on to a few more tables for each such tombstone. Those that an earlier version linked are as they were. No format has changed.
