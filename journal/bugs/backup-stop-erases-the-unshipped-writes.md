# `backup stop` erased the unshipped writes

Status: fixed.

Two independent, model-run tests found it: one of the operator's tools, with `backup-stop-erases-the-unshipped-writes-and-exits-with-0.py`,
and one of the fixes to the backup, with `backup-stop-throws-away-the-writes-that-it-should-wait-for.py`. The bucket was away for 13 s, or merely behind.
By the manual's steps for a restore, every command exited with 0, and 100 of 100 confirmed payments were gone.

**Cause.** The command waited twelve seconds, and then stopped the backup whatever had come of that. A node deletes its change log once the map
names no archive. That was so before, but [an earlier fix](the-restore-steps-lose-the-last-payments-of-a-cleanly-stopped-cluster.md) had just made the command the first step of a restore.

**Fix.** It changes the map only after a node has found the last cut in the archive, and refuses after 30 s. `--force` gives the writes up, as it does for `node remove`.

**That was not enough.** The test of the tools then wrote `backup-stop-closes-an-archive-whose-backlog-is-not-shipped.py`. After a move, the new holder's base made the present restorable
while the old holders were still shipping older writes, and the feed got 89 of 300 payments. So each node now reports the oldest time that it has yet to ship, and the command waits for all that answer.
A node that is down cannot be asked. Nor does a holder count that does not serve: a test of this fix showed that it would block the command for ever, with `one-node-that-does-not-serve-keeps-a-whole-archive-from-being-closed.py`.

An independent, model-run test of the remaining leads showed the same loss for `backup start` with another URL, with `changing-the-archive-drops-the-old-ones-unshipped-writes.py`. It now waits and refuses alike.

**Cost.** A script that leaves a dead archive now needs `backup stop --force`. The archive's indexes are read twice, before the stop and to close it.

**Test.** `backups::losses::backup_stop_gives_up_no_unshipped_write_unless_it_is_forced`, and for the other URL `backups::a_folder_that_never_answers_holds_up_neither_another_archive_nor_a_shutdown`.
The backlog is tested by its script.
