# A malformed block whose checksum held was never repaired

Status: fixed in part.

This is fixed where RocksDB reports the block. It is open where RocksDB crashes on it, or reads it without a complaint.

**How it showed.** A second reader of [the repair that reads blocks](key-out-of-order.md) flipped bits in a block's lengths, types and offsets, and in the lengths of its compression, and made its checksum hold again.
Each read of the block failed or found a wrong row, and each repair found nothing. Four such reports in a minute end a node.

**Cause.** The repair passed over a block that it could not parse, as it does one that fails its checksum. Nothing else looks at a block that passes. It also accepted entries that RocksDB refuses.

**Fix.** A block that passes its checksum and is malformed is emptied, and its keys are recorded as lost (`damage/wrong_row.rs`). One read decides both, so a read that fails for a moment costs nothing.
A block is malformed if it does not expand or parse, has no entry or one of an unknown type, shares more of a key than there is, or has a restart that is not at an entry with a whole key (`damage/blocks.rs`).

**Tests.** `a_block_that_is_malformed_though_its_checksum_holds_costs_its_rows` in `store/tests/damage/wrong_rows.rs` failed before the fix.
A mistake of the parser would now cost sound blocks, so `sound_rows.rs` has it read all the tables of a store that was changed at random.
Of 362 random flips in a plain and a compressed block, many aimed at its end, 314 were mended by one repair and 20 did no harm. The other 28 are below.

**Cost.** The rows of the block are lost, and are not taken back. No format has changed.

**What is left.** A bit that flips while a block is built is now found, since [each new table is read back](bits-that-hide-rows.md). These need one that flips in the moment between a block's check and its use.
- A changed restart offset, or count of them, can crash RocksDB in a search, before anything reports the block. It does so at each such read, until the node gets an empty disk. The 26 flips that gave no verdict were all there, and the six of that kind that were looked at had crashed.
  `store/tests/block_offsets.rs` shows that, and is expected to fail.
- One bit turns a row's type into that of a deletion, and the row is read as absent. `a_row_whose_type_has_changed_is_not_read_as_absent` shows that, and is expected to fail.
- A changed length of a value can crash the node too, in `BlockIter::UpdateKey`. On real processes one node crashed 18 times before a read reported the block and it was repaired. That depends on the block's layout, and has no test of its own.
- One bit turns a count of two restarts into none. The block then reads as empty, and older rows are given in its place with no report, unless the load crashes on a pointer that RocksDB has not set. `a_changed_count_of_restarts_does_not_hide_its_block` shows that, and is expected to fail.

## A second reading

Someone else tried to make the mending of blocks serve a stale row, drop a sound one, panic or hang, and could not.

- `store/tests/random_damage.rs` changes a store at random, with keys that are beginnings of each other, snapshots, clears and copies. Between starts it flips a bit, puts zeros, noise or another file's bytes into a sector, or changes a file's length.
  Every row that is not reported lost must then load and scan as a model says. Over 450 stories passed, with about 7,200 harms to tables, 600 to manifests, 400 to `CURRENT` and 300 to seals. It does not measure how much is reported lost.
- A copy of the parser with its checksums taken out, and of the check of the manifest, took 40 million inputs from libFuzzer in eight minutes, with overflow checks and without AddressSanitizer. It began from real tables.

Neither tries RocksDB on a block that changed before it got its checksum.
