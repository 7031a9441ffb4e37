# A dead node keeps a restarted backup from being stopped

Status: fixed.

**Found by** an independent, model-run test of the fixes to the backups.

**How it showed.** One node is dead, and the backup is stopped and started again without it. `backup stop` then refuses every time, although `backup now` succeeds. Only `--force` is left, which does not close the archive. Nothing is lost.

**Cause.** `Archive::lacks_of` counts every gap since the node's last note as its debt, and so also the time in which the backup was off. That came with `42682f1c`, which keeps a stop from passing over a silent node's unshipped writes. That loss was worse, so the change stays.

**Fix.** Times before a backup's first base never counted. That base is now the first that was written under the present start of the backup, which each object's epoch tells. `node remove` and `node disown` had the same fault, through the same function. No format changes.

**Test.** `a_node_that_died_before_the_backup_was_started_again_owes_it_nothing`, and the script of this name.
