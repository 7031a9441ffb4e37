#!/usr/bin/env python3
"""Each of three zones has an old node with a disk of 160 MiB, and a new one with 1,200 MiB. The data grows to 400 MiB.

What must happen: no write is refused, since every zone has over three times the room that it needs.

What happened: all nodes of a zone had the same share of bytes, so the small disks filled while the large ones were 13% full.

SIZE=auto leaves the size of the ranges to the autopilot. CONTROL=1 gives all six nodes 680 MiB, which is the same in sum.
"""

import os
import random
import time

from small_disks import Cluster, end
from tessera import Client, NotApplied, Transaction, Unknown

LARGE, SMALL = ("680m", "680m") if os.environ.get("CONTROL") else ("1200m", "160m")
SIZE = os.environ.get("SIZE", "32MiB")

with Cluster(6, flags=["--small", "--lanes", "1"], disk_size=LARGE) as cluster:
    for number, node in enumerate(cluster.nodes):
        node.flags += ["--zone", "abc"[number % 3]]
    cluster.disk_size = SMALL
    for node in cluster.nodes[3:]:
        node.make_room()
    cluster.found("--ranges", "2" if SIZE == "auto" else "24")
    if cluster.run("settings", "--range-size", SIZE).returncode:
        end(2, "cannot set the size of the ranges")
    client, accounts = Client(cluster.addresses), random.Random(1)
    for half_mib in range(800):
        account, documents = accounts.randrange(10**8), Transaction()
        for number in range(16):
            documents = documents.put(f"acct/{account:08}/document/{number}", os.urandom(32 << 10))
        # The autopilot gets a minute to make room, since real disks fill far more slowly.
        until = time.monotonic() + 60
        while True:
            try:
                client.transact(documents)
                break
            except (NotApplied, Unknown) as error:
                if time.monotonic() > until:
                    print("free MiB:", [node.free_bytes() >> 20 for node in cluster.nodes])
                    end(
                        1 if "full" in str(error) else 2,
                        f"a write failed for a minute at {half_mib // 2} MiB: {error}",
                    )
                time.sleep(1)
        time.sleep(0.04)
    end(
        0,
        f"all was written, and the nodes have {[node.free_bytes() >> 20 for node in cluster.nodes]} MiB free",
    )
