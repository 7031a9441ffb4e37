# One flipped bit in the manifest kept a node starting for ever

Status: fixed.

**How it showed.** A test that damages a store's manifest in many ways never ended. On a real process of the version before the journal's hashes, the same bit left the node spinning after `listening`,
with no error and no repair. Every restart would do the same. No data was lost, but the node stayed down.

**Cause.** RocksDB looks at a record's type before its checksum. If the type is one of a recycled log, and the log did not begin as one, its reader calls the record bad, does not move past it, and tries again.
An ordinary record has type 1, and type 5 is such a one.

**Fix.** Before any open of a folder of tables, `store/src/tables/manifest.rs` walks the headers of the manifest's records as RocksDB would, and reports such a type as damage. No manifest is recycled, so a sound one has none.
The repair then gives up the tables, as for any other damage to the manifest. The look at the notes, the repair itself and the taking back of rows check too.

**Tests.** In `crates/store/tests/origin.rs`, `a_look_at_a_damaged_store_gives_nothing_or_an_origin_that_it_once_had` is the one that never ended.
`a_manifest_with_a_flipped_bit_in_the_type_of_a_record_is_reported_and_not_read_for_ever` flips just that bit, and goes on through the repair.

**Fixes that failed.** None.

**Cost.** The manifest is read once more at each open.

**A second reading** compared the check with RocksDB's reader, case by case, and found the list of types complete. It broke the fix in one way, by [a bad sector after the flipped type](bad-sector-hides-a-flipped-type.md).
It also found that [a flipped bit in a length had tables deleted](manifest-length-deletes-tables.md). [Random damage](malformed-block.md#a-second-reading) to manifests showed no other hang.
