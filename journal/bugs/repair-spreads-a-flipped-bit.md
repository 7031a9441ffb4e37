# A repair spread a row whose bit had flipped

Status: fixed in part.

This is fixed for a row that changes after it has reached a store. It is open for [one that was wrong before](move-spreads-a-wrong-row.md), and in part for keys and deletions.

**How it showed.** Two replicas each had one wrong balance in a block whose checksum held, and the third died. Its successor copied one of them, so a wrong balance had the majority, and every node answered with it.
`testing/reproductions/lost-rows/a-repair-spreads-a-row-whose-bit-has-flipped.sh` plays it.

**Cause.** The only checksums were those of blocks and chunks. Each drain, compaction and copy makes those anew, and so vouches for whatever has happened to the row in memory. Rows in the write buffer and the caches had none at all.

**Fix.** A row gets a checksum over its key, version and value as it enters a store (`store/src/row_checksum.rs`). Drains, compactions and copies carry it along unchanged. It is checked by every load, scan and chunk, before a drain,
and again by the taker of a copy. So a replica can tell by itself that its row is wrong, which no comparison of two replicas can.

| the row is wrong | what happens |
|---|---|
| among the recent values | The load goes on to the layers beneath. |
| in a buffer | The node closes its store and finds its files sound. It replays its journal, and loses nothing. |
| in a table | Its key is lost, as those of a bad block are, and comes back by a copy or a patch (`damage/wrong_row.rs`). The row is kept in `damaged/`. |
| in a chunk that has arrived | The taker ends, as for a chunk that fails its own checksum. |

If it is the key that has changed, the row is also missing somewhere else. So a row has a second, short checksum of its key alone. If that fails, the repair tries each single bit of the key, and loses both keys.
If none fits, any row may be the missing one, and all the node's rows are lost.

The node flushes its store before such a repair. Without that, a replay installed a copy again that had the wrong row, and so undid the repair (`STORY=installed`).

**What was not chosen.**
- *A comparison of three or more replicas.* With the usual three, a repair has only two left. It would help only an added replica, a move with a slow leaver and ranges of five, and no client's read. It was not built.
- *A checksum that the executor makes.* It would also cover the time until the journal is synced, and the writes in a backlog or a copy's tail. But the executor would sum whatever it had computed, right or wrong,
  and the journal, the letters and the backlog would all have to carry it. Rows spend nearly all their lives in the store. It was not built.
- *Checking the rows that are taken back.* One wrong row would keep all the others lost. It comes back with its checksum, and is found when it is read.

**Tests.** `store/tests/damage/wrong_rows.rs` and `store/src/rows/tests.rs` fail if the checksum is ignored. Both stories of the script fail without the fix.
The simulator's store has no bytes to sum. To the protocol this is a loss of rows like any other, which the seeds play already.

**Cost.**
- Each row takes 6 bytes more, which do not compress. After 73,000 transfers between 100,000 accounts, a node's tables had 33.6 MB where they had 31.5 MB. Fewer balances fit among the recent values.
- At 6,000 transfers a second, three nodes used 9.4 to 11.2 s of user time in 12 s, where they had used 9.6 to 10.9 s. That is four runs each on a busy machine, which cannot show a few percent. The peak was not measured.
- The data folder's format is now 6, that of rows and chunks 4, and the protocol's version 7.
- A range whose last up-to-date replica has such a row now stops, as for a bad block, where it served the wrong row.

**A second reader's verdict.** No sound row was judged wrong, and no path gives a wrong row a fresh checksum. But [a key that changes within its block](key-out-of-order.md) was handled badly,
and each repair dropped only one row. That note has the fixes.

**What is left.**
- A row that is wrong when it reaches the store gets a checksum that holds. `the_repair_of_a_dead_replica_spreads_no_wrong_row` shows that, and no rule can choose there.
- A load looks only under the true key. If a row's key has changed, the load finds no row or an older one, until a scan, a copy or `tessera check` meets the changed key. A copy of a range that the changed key has left does not meet it.
  `a_row_whose_key_has_changed_is_not_read_as_absent` shows that, and is expected to fail. A drain checks every row, so this lasts only if the key changes while a table is written.
  A deletion has no checksum at all, since RocksDB keeps no value for one. To prove that a row is absent would take a checksum over all the keys of a span, kept up by every write. That was not built.
- The checksum does not cover a row's family, which a chunk names in one byte. [That has since been mended, and the point above narrowed](bits-that-hide-rows.md).
- Nothing reads cold rows unasked, so a wrong one stays until it is read.
