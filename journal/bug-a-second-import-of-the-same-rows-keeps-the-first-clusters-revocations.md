# A second import of the same rows to one URL loses the newer revocations

**Found by** an independent, model-run test of the fixes to imports.

**How it showed.** A restored cluster revokes an admin, and is imported to the same URL before any row has changed. The import succeeds, and that admin can write in the third cluster.

**Cause.** `Import::finish` knows an archive only by its rows, and so adds the second cluster's note of settings to the first's. Notes are numbered by epochs, which begin anew at a restore, so the older one counts as the newest.

**Fix.** **This is still open,** and no fix was built. Give each import its own URL.

**Test.** The script of this name, which is expected to fail.
