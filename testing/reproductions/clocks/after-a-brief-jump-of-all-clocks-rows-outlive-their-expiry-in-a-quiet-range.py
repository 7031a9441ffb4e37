#!/usr/bin/env python3
"""After all clocks were briefly ahead, rows must still go on time in a range whose timestamps did not follow them.

An idle cluster's clocks are an hour ahead for 4 s, so only the system range's timestamps lead afterwards. Rows are put
once the clocks are right again, into a range on other nodes. The horizon does not lag, so they may not go late (promise
15).

Each step of the horizon counts from its planner's timestamps, which lead.

With CONTROL=1 the clocks do not jump.
"""

import time

from small_cluster import CONTROL, play
from tessera import Client, Scan
from watched_cluster import DialledCluster, write


def story() -> tuple[bool, str]:
    cluster = DialledCluster(9, small=True)
    cluster.found({"": "n1 n2 n3", "m": "n7 n8 n9"}, system="n1 n2 n3 n4 n5", flags=["--retention", "60s"])
    cluster.dial(cluster.ports, ahead_seconds=0 if CONTROL else 3600)
    time.sleep(4)
    cluster.dial(cluster.ports)
    time.sleep(2)
    first = int(time.time() * 1000)
    rows = [{"key": b"m/%03d" % n, "value": b"x", "expires_unix_ms": first + 1000 * n} for n in range(200)]
    cluster.commit("n7", write("m/", [{"timed_put": it} for it in rows]))
    client, late = Client(cluster.addresses[6:]), []
    for _ in range(12):
        time.sleep(5)
        oldest = min(it.expires_unix_ms for it in client.scan(Scan.prefix("m/")))
        late.append(round(time.time() - oldest / 1000, 1))
    return max(late) <= 4, f"the oldest row that a scan finds had expired so many seconds before: {late}"


play(story)
