#!/usr/bin/env python3
"""Like openings of snapshots at many nodes must not wait for one another, if they are named.

Seven workers of one caller each open a snapshot of all keys at the same moment, at seven nodes of an idle cluster, as
behind a balancer. The slowest may take little more than half a second.

With CONTROL=1 their lifetimes differ by a millisecond each.
"""

import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from small_cluster import CONTROL, play
from tessera._wire import tessera_pb2 as pb
from watched_cluster import WatchedCluster


def story() -> tuple[bool, str]:
    cluster, slowest = WatchedCluster(7, small=True).init("--ranges", 14), []

    def time_an_opening(number: int) -> float:
        request = pb.OpenSnapshotRequest(lifetime_ms=60_000 + number * CONTROL, opening_id=os.urandom(16))
        node, began = f"n{number}", time.monotonic()
        opened = cluster.call(node, "Snapshots/Open", request, pb.OpenSnapshotResponse, 20)
        took = time.monotonic() - began
        cluster.call(
            node,
            "Snapshots/Close",
            pb.CloseSnapshotRequest(snapshot=opened.snapshot),
            pb.CloseSnapshotResponse,
            20,
        )
        return round(took, 2)

    for _ in range(7):
        time.sleep(0.6)
        with ThreadPoolExecutor(7) as pool:
            slowest.append(max(pool.map(time_an_opening, range(1, 8))))
    return statistics.median(slowest) <= 0.6, f"the slowest opening of each round took {slowest} s"


play(story)
