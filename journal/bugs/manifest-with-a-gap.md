# A manifest with zeros in its midst gave older rows

Status: fixed.

**How it showed.** In a test, during the work on [tables that are passed over](one-bad-table-keeps-all-rows-lost.md). A live store opened without the tables that the lost records had added, under a later mark, and gave older rows.

**Cause.** RocksDB passes over zeros up to the end of a block of the manifest. If the next block begins with a whole record, it goes on from there without a complaint.

**Fix.** A manifest with zeros in the midst of its records is refused as damaged (`store/src/tables/manifest.rs`).

**Cost.** Such a manifest costs the node all its tables, which are kept, as with any other damage to it. No format has changed.

**Test.** `a_manifest_that_has_lost_records_from_its_midst_is_not_believed` finds a wrong row without the fix.
