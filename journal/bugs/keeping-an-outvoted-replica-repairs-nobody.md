# Keeping a replica that was outvoted repaired nobody

Status: fixed.

**Found by** harsh seed 450.

**How it showed.** An operator kept a replica that had a hole, and so could give no copy. The range halted again, and the operator kept the other. Both then went on with different rows, and with no open dispute.

**Cause.** `--keep` settled only open disputes, and the one that had outvoted this replica was closed.

**Fix.** That dispute now goes against whoever differed from the replica that is kept.

**Cost.** None.

**Test.** `keeping_a_replica_that_was_outvoted_outvotes_the_other`.
