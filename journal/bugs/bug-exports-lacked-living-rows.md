# Exports lacked rows that the cluster still served

Status: fixed in part.

**Found by** independent, model-run tests of recovery and restores, and of other stores' incidents. A check of the promises had seen the last case.

**How it showed.** An export exited with 0, and lacked every row that would expire within the hour after the restore of an import without outcomes. After a recovery, an export of an earlier time lacked the rows that went in between. While the horizon lagged, a snapshot had 191 rows and the export of its time 171.

**Cause.** The export judged rows by the time before which ids are refused, which can lie after the cut. It knew nothing of the limit that holds ages back.

**Fix.** It asks the archive's calendar for the age of its time, as attempts and snapshots ask the map's (L6). A restore leaves out the same rows, which a cluster with a longer retention used to find again. See [the decision](../decisions/one-age-for-each-timestamp.md), also for the cost.

**What is left.** An archive of version 10 has no calendar. The first two cases are fixed for it too, and the lag is not.

**Tests.** The last three in `commands/lifetimes.rs`, and `a_step_counts_from_one_timestamp_on_for_reads_and_snapshots` with the mutant `L2-no-notice`.
