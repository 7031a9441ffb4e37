# A dead node keeps a restarted backup from being stopped

**Found by** an independent, model-run test of the fixes to the backups.

**How it showed.** One node is dead, and the backup is stopped and started again without it. `backup stop` then refuses every time, although `backup now` succeeds. Only `--force` is left, which does not close the archive. Nothing is lost.

**Cause.** `Archive::lacks_of` counts every gap since the node's last note as its debt, and so also the time in which the backup was off. That came with `42682f1c`, which keeps a stop from passing over a silent node's unshipped writes. That loss was worse, so the change stays.

**Fix.** **This is still open,** and no fix was built. A debt should begin no earlier than the present backup.

**Test.** The script of this name, which is expected to fail.
