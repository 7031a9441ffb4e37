# A manifest that lacked the families ended its node

Status: fixed.

**How it showed.** In a check of the promises on three processes, which harmed each file of a store in turn. A store that had no table yet lost its `CURRENT`, and the node ended once with code 74 and "Column family not found", although no read or write had failed.
If a store's first manifest lost its end, before the records that make the families, while `offered/` was not empty, the node ended so at every start. No row was lost, and no answer was wrong.

**Cause.** A repair reads the manifest without changing it, and so does a start that finds an offered table. Such an open cannot add the families that the manifest lacks. RocksDB calls that an invalid argument, which the store took for a failure of the disk.
Without `CURRENT`, RocksDB leaves just such a manifest, since it begins a new one and then refuses its old log.

**Fix.** `Error::of_opening` in `store/src/error.rs` takes a missing family for damage, as it does a missing file. The repair then gives up the tables, and the journal or the peers supply the rows.
A kill during the first open of a store can leave the same manifest. If nothing is offered, the next start adds the families as before. Otherwise it gives up a folder that has no table.

**Tests.** `a_store_that_loses_the_name_of_its_manifest_before_it_has_tables_is_repaired` and `a_first_manifest_that_loses_its_end_beside_an_offered_table_does_not_end_the_node` in `crates/store/tests/damage/manifests.rs` both fail without the fix.
Both cases were played again on three processes. The node no longer ends, and becomes whole.

**A second reading** found no way for a kill to bring this on a store that has tables, since every later manifest names the families before `CURRENT` names it. None of 300 kills around a first start kept a folder.
A node that had lost its tables and was killed again and again met the case above once, and went on.

**Fixes that failed.** None.

**Cost.** None. No format has changed.
