# No restore was possible on nodes that were rolled back

Status: fixed.

An independent, model-run test of every promise found it, with `no-restore-is-possible-on-nodes-that-were-rolled-back.py`.
The new command advised `--cluster-version 8`, and then refused that flag beside `--restore`.

**Cause.** The two flags have excluded each other since version 8 was the newest, and the only one that could restore.

**Fix.** A restore refuses only a version below 8.

**Cost.** None.

**Test.** `backups::old_archives::the_archive_of_version_8_is_restored_with_its_rows_and_outcomes`.
