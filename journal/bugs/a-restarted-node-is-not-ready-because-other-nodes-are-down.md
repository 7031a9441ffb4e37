# A restarted node was not ready because other nodes were down

Status: fixed.

**Found by** an independent, model-run test of clients' records against the promises.

**How it showed.** One of a node's two ranges had lost both other replicas. After a restart the node committed writes to its other range, and `/readyz` stayed at 503.

**Cause.** Readiness needed every replica to be vouched for, which takes its range's majority.

**Fix.** `/readyz`, the gRPC health service and `tessera_serving` leave out a range whose other replicas are down, so that it would have no majority with this node either. A node whose own unproven disk keeps a range from its majority is still not ready, since a rolling restart must stop there. `status` still calls the node `starting`, beside its warning about the range.

**Test.** `a_restarted_node_is_available_though_one_of_its_ranges_has_no_majority` in the simulator, and the script of this name.
