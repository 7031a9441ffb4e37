# Given-up nodes that are cut off confirm payments that are lost

Status: fixed.

An independent, model-run test of range recovery found it on real processes. Two frozen machines were given up, and an account was emptied on the new range. They thawed behind a partition, and
confirmed 100 more payments from it, with no alarm.

**Cause.** A range's quorum needs no word from the map, and a recovery disowns a whole quorum.

**Fix.** A node answers clients only under a lease from the system range, and the recovery outwaits that (D6).
[The decision](../decisions/leases-for-recoveries.md) has the options, the cost and what it assumes.

**Tests.** The schedules in `lost_ranges/given_up.rs`, with the mutants `D6-no-lease` and `D6-late-answer`.
