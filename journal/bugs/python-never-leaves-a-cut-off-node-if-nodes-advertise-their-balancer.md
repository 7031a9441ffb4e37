# Python never left a cut-off node if the nodes advertised their balancer

Status: fixed.

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** All nodes had the balancer as their `--client-advertise`. One was cut off, and a Python client that had been led to it paid nothing.

**Cause.** An earlier fix replaced a useless connection only if the map did not have its address.

**Fix.** It is replaced unless the address is that of exactly one node. That costs nothing.

**Test.** `test_a_balancer_has_led_to_a_node_that_is_then_cut_off` in `conformance/test_recovery.py`, for every client, and the script of this name in `testing/reproductions/clients`.
