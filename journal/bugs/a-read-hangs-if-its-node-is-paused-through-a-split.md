# A read hangs if its node is paused through a split

Status: fixed.

**Found by** an independent, model-run test on real processes.

**How it showed.** A node was paused until a split had ended. Some of the reads that it was coordinating then hung until
their time was up, although new ones were answered.

**Cause.** Only the coordinator's own replica gives the results of a local share. That replica drops the records of a
retired generation, applied or not, and the coordinator never took a local share's results for lost. From cluster
version 9 on no read is local, so the bug was left only for clusters that are not finalized.

**Fix.** The results of a local share count as lost once its generation is retired, unless the store is still scanning
for it (`may_have_lost_results`). The read then runs again. That one rule covers splits, merges and moves, and costs
nothing.

**Test.** `a_read_is_answered_after_its_node_was_paused_through_a_split` in `schedules/reads.rs`, which runs version 8.
The script of this name founds its cluster at the newest version.
