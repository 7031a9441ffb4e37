# A staged copy was released one batch too early

Status: fixed.

It was found by reading, and played on a real store. No release had it.

**How it shows.** A copy is installed just after a checkpoint, within the same batch of the journal, and the journal is trimmed to that batch. A manifest whose end is read as zeros then takes the store back to the batch before.
The replay installs the copy again, but its files are gone, and this replica has lost those rows.

**Cause.** The store released the copies up to and including the batch at which the journal starts. But what follows the checkpoint in that batch is replayed.

**Fix.** It releases only those before that batch, as it already did for originals.

**Cost.** A copy that shares a batch with a checkpoint stays until the next one.

**Test.** `a_manifest_whose_end_is_read_as_zeros_has_no_table_of_a_recent_copy_deleted` now trims the journal to the install's batch.
