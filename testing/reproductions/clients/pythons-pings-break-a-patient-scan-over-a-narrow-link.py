#!/usr/bin/env python3
"""A Python client for bulk work lists 3 MB over a link of 1 Mbit/s, which takes 25 seconds. It has `slow=45` and `timeout=45`, so it
asks only one node, and has time enough.

What must happen: the rows are listed, since a slow network costs only time (promises 10 and 13).

What happens: the client drops its connection with "ping timeout" while the answer is arriving, begins again, and ends in `NotApplied`.

Cause: CHANNEL_OPTIONS (clients/python/src/tessera/_link.py) give a ping five seconds whatever `slow` is, and its answer waits
behind the rows in the node's socket. Only the feed grows more patient.

It needs `tc`, and a network of its own. CONTROL=1 reads pages of 20 rows over the same link.
"""

import subprocess
import time

from scene import CONTROL, Cluster, end
from tessera import Client, NotApplied, Scan, Transaction

cluster = Cluster()
with Client(cluster.addresses) as client:
    for start in range(0, 750, 50):
        rows = Transaction()
        for number in range(start, start + 50):
            rows = rows.put(f"doc/{number:03}", "x" * 4000)
        client.transact(rows)
for command in [
    "ip link set lo mtu 1500 gso_max_size 1500",
    "tc qdisc add dev lo root handle 1: htb default 9",
    "tc class add dev lo parent 1: classid 1:1 htb rate 1mbit",
    "tc qdisc add dev lo parent 1:1 pfifo limit 50",
    *(
        f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1"
        for port in map(cluster.port, cluster.numbers)
    ),
]:
    subprocess.run(command.split(), check=True)
client, began = Client(cluster.address(1), slow=45, timeout=45), time.monotonic()
try:
    count = len(list(client.scan(Scan.prefix("doc/", limit=20 if CONTROL else 1000))))
    end(0, f"{count} rows were listed in {time.monotonic() - began:.0f} s")
except NotApplied as error:
    end(1, f"the scan failed: {error}")
