# `backup now` hangs without the system range

Status: fixed.

An independent, model-run test of the [leases](../decisions/leases-for-recoveries.md) found it on real processes. Once the system range's
majority had been dead for 40 s, `backup now` waited for ever, where release 0.10.0 ended at once. That is just when an operator wants to
know that the archive has every write, in order to restore it. `status` called the nodes `starting`, and did not say why they refused clients.

**Cause.** The command asks only a node that serves clients for the time, and without a lease none does.

**Fix.** If none serves and the system range lacks its majority, it asks any node. The time comes from the ranges' quorums (C3), so it
needs no lease. `status` and `explain` now name the system range as the reason.

**Test.** `without_the_system_range_the_status_says_why_no_node_serves_and_the_archive_can_be_awaited`.
