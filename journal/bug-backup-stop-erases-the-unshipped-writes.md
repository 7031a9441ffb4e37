# `backup stop` erased the unshipped writes

Two independent, model-run tests found it: one of the operator's tools, with `backup-stop-erases-the-unshipped-writes-and-exits-with-0.py`,
and one of the fixes to the backup, with `backup-stop-throws-away-the-writes-that-it-should-wait-for.py`. The bucket was away for 13 s, or merely behind.
By the manual's steps for a restore, every command exited with 0, and 100 of 100 confirmed payments were gone.

**Cause.** The command waited twelve seconds, and then stopped the backup whatever had come of that. A node deletes its change log once the map
names no archive. That was so before, but [an earlier fix](bug-the-restore-steps-lose-the-last-payments-of-a-cleanly-stopped-cluster.md) had just made the command the first step of a restore.

**Fix.** It changes the map only after a node has found the last cut in the archive, and refuses after a minute. `--force` gives the writes up, as it does for `node remove`.

**Not changed.** `backup start` with another URL also ends the logs. It must work while the old archive is dead, and the new one gets all rows.

**Cost.** A script that stops a backup whose archive is dead now needs `--force`. The archive's indexes are read twice, before the stop and to close it.

**Test.** `backups::losses::backup_stop_gives_up_no_unshipped_write_unless_it_is_forced`.
