#!/usr/bin/env python3
"""A node that is away for seconds copies a whole range, if a move of that range ends meanwhile.

n3 is stopped cleanly while one of its ranges moves between two other nodes. It misses a few hundred small rows, and
copies all 600 MiB. Until that ends the range has two current replicas, and n3 is not ready.

The range's old generation retires without its absent voter, and the backlog from which that could replay knows only
open generations.

With CONTROL=1 the move ends before n3 is stopped. It needs 4 GB under $TMPDIR.
"""

import re
import time

from small_cluster import CONTROL, play
from watched_cluster import Payer, Transfers, WatchedCluster

MIB = 600


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(6, pinned=True).init("--ranges", 4, "--split-at", "big/")
    cluster.must("settings", "--balance", "paused", "--split", "paused")
    cluster.place("big/", "n1 n2 n3")
    cluster.fill(["big/"], 2 * MIB)
    Payer(cluster.addresses[:2], "big/pay/", 10)
    time.sleep(1)
    if CONTROL:
        cluster.move("big/", "n1", "n4")
    cluster.stop("n3")
    if not CONTROL:
        cluster.move("big/", "n1", "n4")
    load = Transfers(
        cluster, "--accounts", 50_000, "--seconds", 280, "--rate", 16_000, "--row-bytes", 20, "--timeout", 2
    )
    load.await_second(6 if CONTROL else 3)
    cluster.start("n3", wait=False)
    back, copied = time.monotonic(), [0.0]
    while (since := time.monotonic() - back) < 60 and not (since > 3 and cluster.is_ready("n3")):
        copied += map(float, re.findall(r"is copied to its replica on n3: ([\d.]+) MiB", cluster.status()))
        time.sleep(1)
    return max(
        copied
    ) <= MIB / 10, f"{since:.0f} s after its return, n3 has copied {max(copied):.0f} of {MIB} MiB"


play(story)
