# The rows of an abandoned restore stayed on disk

Status: fixed.

**Found by** CI. `an_archive_that_cannot_be_used_is_named_and_the_nodes_can_still_found_an_empty_cluster` failed in 39 of 781 runs on a crowded machine.

**How it showed.** A restore failed, and its nodes then founded an empty cluster. Some of the loaded ranges stayed on a node's disk until its next start.

**Cause.** A candidate's protocol is told of the loaded ranges whenever the command asks how far it has come, and it discards those that it does not install. But it asked for that just before `Member::boot`, which drops all output as that of a replay. So every such range stayed. The test passed whenever the command had failed before it heard of any. A founder that came late, after its range had changed, kept its loaded rows in the same way.

**Fix.** `Member::join` keeps the discards through the start. That costs nothing.

**Tests.** `the_rows_of_an_abandoned_restore_are_deleted_when_the_nodes_found_an_empty_cluster` waits until the command has heard of the ranges. `a_late_founder_uses_its_rows_unless_its_range_has_changed` shows the late founder in the simulator.
