# A purge waits for a table that nothing uses

Status: fixed.

This bug is fixed. It lost nothing: the purge said that it was not complete.

**How it showed.** `every_folder_that_loses_files_is_synced` failed in 3 of 48 runs. One node waited for 100 s "for scans to let go of its old tables", and had no scan.

**Cause.** By our reading, RocksDB deletes a replaced table at once only if a job or an iterator was its last user. After a lookup or an estimate it waits for the next job, and an idle store has none.

**Fix.** While old tables remain, the purge has RocksDB look for obsolete files. The test then passed 96 of 96 times.
