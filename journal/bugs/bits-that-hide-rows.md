# A bit that flipped in a key, a deletion or a block's offsets hid rows

Status: fixed in part.

This is fixed for tables as they are built, for cached blocks, for chunks, and for deletions on their way to a table. It is open for what else lies in memory.

**How it showed.** Only in tests. [A row's checksum](repair-spreads-a-flipped-bit.md) helps only if the row is found. With one changed bit in [a key](key-out-of-order.md), or in [a type or an offset](malformed-block.md),
a replica read rows as absent or old, gave those to a copy, or crashed at each read. A changed table stayed so for good.

**Cause.** Each checksum was made over bytes that had lain in memory unguarded, and so vouched for them. And a block in RocksDB's cache was never checked again.

| where the bit flips | fix | test |
|---|---|---|
| in a table that a drain, a copy, an install or a taking back is building | The finished file is read back. Each block must be well formed and each key where the index says, and the rows, deletions and tombstones must be those that were added (`damage/blocks/read_back.rs`, `tables/table_file.rs`). | `new_tables.rs` |
| in a table that a compaction or a flush is building | The file system reads it back in the same way as it is synced (`tables/file_system.rs`), and RocksDB compares its entries with those that it meant to write (`paranoid_file_checks`). | `new_tables.rs` |
| in a cached block | RocksDB has no cache of blocks any more. Each read takes its block from the kernel's cache, and checks it. | `cached_blocks.rs` |
| in a chunk that is being filled | Its checksum is fed with what is added, and not with its buffer. The taker also refuses a key that does not belong in its family. | `copy/chunk.rs`, `damage/wrong_rows.rs` |
| in the key of a deletion in a write buffer | The deletion has a checksum of its key in place of a row's length, which is checked before the drain. | `rows/buffer.rs` |

A table that fails is never adopted. The node closes its store, finds its files sound, and replays its journal, so no row is lost. Each test was seen to fail without its fix.
`new_tables.rs` changes a block at the moment at which its table is synced. Real processes cannot stage that. Five of them kept every promise through 85 moves and 30 kills and flipped files.

**What failed.**
- *`paranoid_file_checks` alone* failed the test for 3 of the 13 flips, all in a block's offsets or their count. The file system's check alone failed it for 2, a key that stays in order and a type. So both are used.
- *`block_protection_bytes_per_key`* did not keep a changed key in a cached block from being read as absent, since RocksDB checks only the entry at which a search ends. It cost the store 13% more CPU.
- *`memtable_protection_bytes_per_key` with `paranoid_memory_checks`* cost nothing that could be measured, but rows never pass through a memtable. The tombstone of a cleared span does. Without the options, a flip there deleted a row outside the span in one try of two,
  and with them in neither of two. That proves little, since the flip races with a flush. By its source, RocksDB would pass over a tombstone that fails the check, and not report it. So they are left off.
- *The protection of write batches* has no setter in the binding, and would cover only the moment in which a note or a tombstone is written. It was not tried.
- *Checking each row's own checksum in a compaction's table* was not built. A wrong row that a repair has deleted from a higher level would fail every compaction that lacks the deletion.

**Cost.** No format has changed.
- Each table is read once more, and a compaction's twice, from the kernel's cache. In the store's `transfers` example (`--scale 32 --seconds 100 --rate 40000`) a transfer took 36.7 and 37.3 µs of CPU where it had taken 32.1 and 33.4 µs.
  The difference is in the background threads. The machine was busy, and the peak of a cluster was not measured.
- The same scan of 20 rows, again and again, takes 10 to 13 µs where it took 9 to 10 µs if they lie in one table. If they lie in 30, it takes 73 to 138 µs where it took 41 to 72 µs. The example's statements cost what they did.
- An eighth of `--block-cache` is no longer taken.

**What is left.**
- RocksDB keeps each open table's filter, index and tombstones in memory, and checks them only as it opens the table. A filter is not read back either, nor are a compaction's tombstones compared.
  `a_row_whose_filter_changes_in_memory_is_not_read_as_absent` shows the first. To read them anew for each load would take megabytes of reading for each row.
- Until its drain, a row or deletion whose key has changed in a write buffer is passed over by a load, as `a_deletion_whose_key_has_changed_is_not_passed_over_before_its_drain` shows. The drain finds it, and the replay puts it right.
- The tombstone of a cleared span lies unguarded in RocksDB's memtable until the next flush, and a changed end of it deletes rows beside the span.
  `a_row_beside_a_tombstone_that_changes_in_the_memtable_is_not_read_as_absent` shows that, and is expected to fail.
- A block can change in the moment between its check and its use, by a read or by a compaction, which then writes what it has read. No further check closes that, since it would have such a moment too.
  The expected failures in `damage/wrong_rows.rs` and `block_offsets.rs` show what follows. They change a table that is already in use, which stands for this.

**A second reading** found no false alarm.
- 105 random stores were drained, cleared, compacted under snapshots, copied, and had their installs replayed. They had keys of 0 to 4,096 bytes, values up to the limit that compress well or not at all, and tables of nothing but deletions. No table was refused, and no copy discarded.
  By RocksDB's interface, a table is synced only once it is whole. A full disk and a failed read of a new table were only reasoned about.
- `new_tables.rs` passed 60 times and `cached_blocks.rs` over 350 times without root, with up to twelve of them on two cores. A compaction that is held up for 15 s does not outlast the 300 writes that wait for it, since RocksDB holds those up too.
- A block that is changed on the disk while its node is down, and given a checksum that holds, does on real processes what it did before. In one run each, a changed type was read as absent, a changed count of restarts crashed the node eight times before
  it was repaired, and a changed key was repaired before it gave a wrong answer, which is luck.
