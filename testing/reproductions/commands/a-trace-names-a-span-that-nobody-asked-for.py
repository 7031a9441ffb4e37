#!/usr/bin/env python3
"""`tessera trace` names another span than the one that a large scan asked for.

A client scans doc/ with a limit of 1,000. Its trace ends at some stored key that the client neither named nor got,
since the server narrows a large scan before the coordinator traces it.

With CONTROL=1 the limit is 50, which is not narrowed.
"""

import re
import time

from small_cluster import CONTROL, need, play
from tessera import Client, Scan, Transaction
from watched_cluster import WatchedCluster


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(3, ["--trace-after", "1us"], small=True).init()
    cluster.fill(["doc/"], 6, rows=500, size=1)
    time.sleep(3)
    Client(cluster.addresses).transact(Transaction().scan(Scan.prefix("doc/", limit=50 if CONTROL else 1000)))
    spans = need(
        re.findall(r'"(?:spans|scans)":\[\{.*?\}', cluster.run("trace", "--json").stdout),
        "no trace has a span",
    )
    return any('"doc0"' in span for span in spans), f"the trace has {spans}"


play(story)
