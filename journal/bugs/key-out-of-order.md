# A key that changed within its block was never repaired, and had a copy take old rows

Status: fixed in part.

This is fixed for repairs, and for copies but for their edges. It is open for scans and loads.

**How it showed.** The tests of [the rows' checksums](repair-spreads-a-flipped-bit.md) had RocksDB write a changed key, which put it in order and into the table's filter.
A bit that flips while a block is being filled does neither. A second reader flipped one such bit, and made the block's checksum hold again.

| what went wrong | cause | fix |
|---|---|---|
| A copy took the old version of all 600 rows, each with a checksum that held. | The key had become a higher one. RocksDB merges its tables by their next keys, so it never came back to that table. | A copy also reads each chunk's keys forwards and backwards in the tables, and reports a difference as a wrong row (`copy/chunk.rs`). |
| The repair found nothing, and four such reports in a minute end a node. So did a compaction's report of keys out of order. | It searched for the changed key, which no search finds. | It reads the tables' blocks themselves, and empties one in which a key has changed, as it does a bad one (`damage/wrong_row.rs`). |
| Each wrong row cost the node a repair and a replay of its own. One bit in a compressed block, or in a beginning that keys share, changes many rows. | The repair knew only the row that was reported. | It drops all wrong rows of the tables that span that key. |
| A row that was known to be missing was taken back as it had been before. | Its span was lost already, and the originals lacked it too. | The repair strikes its key from what the kept folders vouch for. |

**A fix that failed.** A walk backwards was meant to meet the changed key and fail its checksum. RocksDB silently skips a key that is too high on that way. It does give the rows that the key had hidden, so the two ways are compared.

**Tests.** In `store/tests/damage/wrong_rows.rs`, these failed before the fix, in the table's order:
`a_key_that_has_changed_within_its_block_hides_no_other_rows_from_a_copy`, `a_key_that_has_changed_within_its_block_costs_that_block` with `a_key_that_a_compaction_finds_out_of_order_costs_its_block`,
`one_repair_drops_all_the_wrong_rows_of_a_table`, and `a_row_that_is_known_to_be_missing_is_not_taken_back`.

**Cost.**
- The source of a copy reads its tables three times where it read them once. The second and third come from the page cache. Reading 2 million small rows, 160 MB of chunks, took 2.3 s of a busy machine's core where it took 0.85 s. Moves under load were not measured.
- A repair reads all the tables that span the key, and all others if those are sound, as they are after a flip in a buffer or a cache.
- The sound rows of an emptied block are lost with it, and are not taken back. A changed key that an earlier repair has deleted costs its block if a later repair comes before the compaction that drops it.
- Originals that vouch for nothing else are deleted, as all are if the true key cannot be told.

**What is left.**
- A scan walks only one way, so it gives old rows or none for the rest of such a table, until a copy, a compaction or a scan to the changed key finds it.
  `a_key_that_has_changed_within_its_block_hides_no_other_rows_from_a_scan` shows that, and is expected to fail. The same comparison would triple the reading of every scan, and was not built.
- Where a chunk begins or ends among the 16 or 64 keys that share a beginning with the changed one, a search can go astray both ways alike, and those rows can be copied as they were before.
  `a_key_that_has_changed_at_the_edge_of_a_chunk_hides_no_rows_from_a_copy` shows that, and is expected to fail.
- Since [each new table is read back, and no block is cached](bits-that-hide-rows.md), both take a flip in the moment between a block's check and its use.

**A second reading** found no false alarm. The two ways use one iterator, so drains, compactions, tombstones and expiry cannot come between them.
`store/tests/damage/sound_rows.rs` copies random spans during all of those, with and without a scan's snapshot, and then has a repair read every block. It passed with 25 seeds.
Five real nodes kept every promise through 386 moves under load, and their logs of 165 of those report no damage. Three million short random inputs made neither `lz4.rs` nor the parser of entries panic or hang. A block expands at most 255-fold.
The reading did find that [a malformed block was never repaired](malformed-block.md).
