#!/usr/bin/env python3
"""A split or merge loses the results of a write that scans megabytes, although nothing has failed.

Eight callers send transactions that put one key and scan 2,000 rows of 1.9 kB, while an operator splits and merges
their range. Many of those calls end as unknown, and have committed. A resend is a replay, so the rows that they read
are lost. Nothing is wrong or applied twice.

The cause is not known. The range's old generation may retire while the pages are still being read.

With CONTROL=1 the map does not change.
"""

import collections
import os
import time
from concurrent.futures import ThreadPoolExecutor

from small_cluster import CONTROL, need, play, puts
from watched_cluster import WatchedCluster


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(3).init("--ranges", 1)
    cluster.must("settings", "--autopilot", "paused")
    for first in range(0, 2000, 500):
        cluster.commit("n1", puts({f"k/{first + n:04}": os.urandom(1900) for n in range(500)}))
    counts, end = collections.Counter(), time.monotonic() + 15

    def keep_calling(number: int) -> None:
        node = f"n{number % 3 + 1}"
        while time.monotonic() < end:
            request = puts({f"k/{number:04}": os.urandom(1900)})
            request.operations.add(scan={"start": b"k/", "end": b"k0", "limit": 2000})
            answer = cluster.transact(node, request, 20)
            counts["answered"] += type(answer) is not str
            if answer == "UNAVAILABLE":
                counts["lost"] += getattr(cluster.transact(node, request, 20), "replayed", False)

    with ThreadPoolExecutor(8) as pool:
        callers = pool.map(keep_calling, range(8))
        while time.monotonic() < end and not CONTROL:
            cluster.must("range", "split", "k/1000")
            cluster.must("range", "merge", cluster.range_at("")["id"])
        list(callers)
    need(counts["answered"], "no call is answered")
    return not counts[
        "lost"
    ], f"{counts['lost']} committed transactions lost their results, and {counts['answered']} were answered"


play(story)
