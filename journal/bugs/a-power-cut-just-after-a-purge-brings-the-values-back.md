# A power cut just after a purge brought the values back

Status: fixed.

**Found by** an independent, model-run test of power cuts.

**How it showed.** After a purge had succeeded and the power had failed, journal segments, tables and a staged copy were back under their names. The copy stayed for good on a quiet node.

**Cause.** The purge waited until the files were no longer listed, and synced none of their folders.

**Fix.** A node syncs those folders before it answers, and also those from which an operator deletes `set-aside` and `damaged`. That costs about eight syncs for each node and purge.

**Test.** `every_folder_that_loses_files_is_synced`, and the script of this name, which cuts the power.
