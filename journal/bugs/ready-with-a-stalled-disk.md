# A node whose disk had stalled said that it was ready

Status: fixed.

**How it showed.** With its file system frozen, a node refused every call, but `/readyz` answered 200 and `tessera_serving` was 1. A supervisor that counted
ready nodes would stop a second replica, and with it all payments.

**Cause.** `Member::submit` refuses calls while the disk has stalled, and `Member::report` did not look at that.

**Fix.** The report says `stalled`, by the same test. The node's `Handle` then clears `serving`, as it does for a node that is stopping, so the health check, the
metric and its alert all follow. `tessera status`, `tessera explain` and the console name the cause. The state machine's own `serving` is as it was, since the
simulator chooses its faults by it.

**Tests.** `a_node_says_that_its_disk_has_stalled_for_as_long_as_it_has` among the simulator's schedules, a test in `console/src/health.rs`, and
`testing/reproductions/health/a-node-whose-disk-has-stalled-says-ready.py`.

**Cost.** `ReportResponse` has a new field, `stalled`, and `status` a new health of that name, which a node with an exhausted disk has too. A node is not ready during any sync that takes over a second.
