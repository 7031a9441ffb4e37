#!/usr/bin/env python3
"""Applications can reach only a load balancer, so each node has the balancer's address as its `--client-advertise`. The node to which a
Python client is connected is cut off from its peers, and the balancer leads new connections to another.

What must happen: the client leaves that node (promises 35 and 96). Those of Go, Java and Rust do, without one failed call.

What happens: no call of the Python client succeeds for as long as that node is cut off.

Cause: `Cluster._named` (clients/python/src/tessera/_cluster.py) replaces a useless connection only if its address is not in the map.

CONTROL=1 has the nodes advertise addresses of their own, which the client cannot reach.
"""

import time

from scene import CONTROL, Cluster, Proxy, end
from tessera import Client, Error, Transaction

ready = 1
cluster = Cluster(advertise=lambda number: f"127.0.0.1:{8000 + number * CONTROL}")
balancer = Proxy(8000, lambda: cluster.port(ready))
client, payment = Client(balancer.address), Transaction().add("acct/alice", 1)
client.transact(payment)
cluster.cut_off(1)
ready, began = 2, time.monotonic()
cluster.tessera("--addr", balancer.address, "put", "acct/bob", "1")
for _ in range(3):
    try:
        client.transact(payment)
        end(0, f"the client paid after {time.monotonic() - began:.1f} s")
    except Error as error:
        failure = error
end(1, f"the command works through the balancer, but the client paid nothing for 30 s: {failure}")
