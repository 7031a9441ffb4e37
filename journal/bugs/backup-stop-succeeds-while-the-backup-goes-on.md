# `backup stop` succeeded while the backup went on

Status: fixed.

An independent, model-run test of the operator's tools found it, with `backup-stop-succeeds-while-the-backup-goes-on.py`.
The first node to answer was cut off, and had missed the start of the backup.

**Cause.** The command decided by that node's map that there was nothing to do.

**Fix.** `backup start`, `now` and `stop` first go on to the newest map of any member. `stop` says that there is no
archive only if a majority of the system range's replicas have answered.

**Cost.** One call to each node, which takes 750 ms if one is frozen.

**Test.** `backups::refusals::a_node_that_has_missed_the_start_of_a_backup_cannot_say_that_there_is_none`.
