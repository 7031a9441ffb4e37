# One flipped bit cost all of a node's rows

Status: fixed.

**How it showed.** If a scan was open while a compaction wrote a table, one bad block in that table made the store give up all its tables.

**Cause.** The scan's snapshot makes the compaction keep two versions of a key. Once they fall into two blocks, RocksDB puts sequence numbers into the table's index, and the
mending gave up on any such table, even a sound one.

**Fix.** The mending reads such an index too. The block that replaces a bad one needs one entry that sorts between its neighbours, and these may hold other versions of the keys at
its two ends. So the entry gets a key strictly between those. Only a block that has no such key, because it holds nothing but versions of one, costs its whole table.

**Tests.** `crates/store/tests/damage.rs` flips a bit in such a table, and requires that it costs one block. It also damages a table that has both rows and a range tombstone, in the tombstone and
in five places among the rows, and then has it compacted.

**What failed.** The first fix emptied the index of every such table. That was safe, but cost all of the table's rows, and so of every range in it.

**Cost.** None.
