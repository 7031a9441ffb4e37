# A manifest with a bad sector could still keep a node starting for ever

Status: fixed.

**How it showed.** In a test by a second reader of [the check of the manifest](manifest-read-for-ever.md). With a flipped type in one block and a bad sector in a later one, RocksDB still spun.

**Cause.** A manifest with a bad sector was not checked at all, although RocksDB reads the blocks before that sector.

**Fix.** The check reads block by block too (`store/src/tables/manifest.rs`).

**Cost.** None. No format has changed.

**Test.** `a_manifest_is_not_read_for_ever_because_a_bad_sector_follows_its_flipped_type` in `store/tests/damage/manifests.rs` fails without the fix.
