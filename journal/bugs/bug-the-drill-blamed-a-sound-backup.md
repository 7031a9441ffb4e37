# The restore drill failed on a sound backup if rows had lifetimes

Status: fixed.

**Found by** an independent, model-run test of other stores' incidents.

**How it showed.** The manual's drill exited with 1 on a ledger whose rows were ageing out.

**Cause.** It compared an export of the cut with one of the restored cluster's newest time, and rows went in between.

**Fix.** It leaves the rows that have expired by the later time out of both. So it no longer checks those.

**Test.** `backups::disasters::the_restore_drill_passes_while_rows_go`, which runs the drill as the manual prints it.
