# Behind a balancer, Python never left a node that was cut off

Status: fixed.

An independent, model-run test of the clients and connectors found this in `9552655c`, with
`behind-a-balancer-python-never-leaves-a-node-that-is-cut-off.py`.

## How it showed

An application reached the cluster only through a TCP balancer. Its node was cut off from its peers, and every call
failed for as long as that lasted, although the balancer led new connections to sound nodes.

## Cause

The client kept one connection for each address, and the node still answered gRPC's pings. The other three clients
already replaced a useless connection.

## Fix

After four fruitless probes in a row, an address that the map does not name is dialled anew. A node that only sheds load
counts as working.

## Fixes that failed

The first form probed only a node that was silent or broken, and its test played one that said UNAVAILABLE. A real one
says ABORTED, so the script still failed now and then. A second ABORTED within one call now starts the probes too, and
the test plays both.

## Cost

Calls fail or wait for the two seconds or so that the probes take.

## Test

`test_a_balancer_has_led_to_a_node_that_is_then_cut_off`, in `conformance/test_recovery.py`, which runs against every
client.
