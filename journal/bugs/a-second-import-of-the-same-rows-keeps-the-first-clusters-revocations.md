# A second import of the same rows to one URL loses the newer revocations

Status: fixed.

**Found by** an independent, model-run test of the fixes to imports.

**How it showed.** A restored cluster revokes an admin, and is imported to the same URL before any row has changed. The import succeeds, and that admin can write in the third cluster.

**Cause.** `Import::finish` knows an archive only by its rows, and so adds the second cluster's note of settings to the first's. Notes are numbered by epochs, which begin anew at a restore, so the older one counts as the newest.

**Fix.** The archive's id is now a hash of the settings too, so the second import is refused as another cluster's. So is an import of lines on top of one from a cluster. It costs this: an interrupted `--from-cluster` cannot be resumed after the settings have changed, or if an earlier build began it.

**Test.** `the_same_rows_with_other_revocations_do_not_land_on_an_earlier_import`, and the script of this name.
