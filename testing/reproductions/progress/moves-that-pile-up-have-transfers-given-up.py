#!/usr/bin/env python3
"""Moves by hand pile up on busy nodes, and transfers are given up for as long as that lasts.

Six nodes on three cores carry 55% of their capacity, with 24 ranges of 60 MiB. An operator moves one range a second,
until all are moving. About a tenth of the transfers are then given up, although copies should give way to them.

Nothing bounds the moves under way, and each copy gets a chunk every half second, however full its nodes are.

With CONTROL=1 nothing is moved. It needs 7 GB under $TMPDIR.
"""

import random
import threading
import time

from small_cluster import CONTROL, play
from watched_cluster import Transfers, WatchedCluster

RANGES, ACCOUNTS = 24, ("--accounts", 100_000, "--row-bytes", 20)


def keep_moving(cluster: WatchedCluster) -> None:
    """Once a second, moves a replica of a range that is at rest to the other node of its zone."""
    lots = random.Random(1)
    while True:
        time.sleep(1)
        if at_rest := [it for it in cluster.ranges() if not it["moving"]]:
            found = lots.choice(at_rest)
            leaver = lots.choice(found["replicas"])
            cluster.spawn(
                "range", "move", found["id"], "--from", leaver, "--to", f"n{(int(leaver[1:]) + 2) % 6 + 1}"
            )


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(6, pinned=True).init("--ranges", RANGES)
    cluster.must("settings", "--balance", "paused")
    flat_out = Transfers(cluster, *ACCOUNTS, "--seconds", 4, "--warmup", 1, "--clients", 2048).result()
    rate = int(0.55 * flat_out["committed_per_second"])
    cluster.fill([f"acct/{number * 100_000_000 // RANGES + 1:08}~" for number in range(RANGES)], 120)
    load = Transfers(cluster, *ACCOUNTS, "--seconds", 400, "--rate", rate, "--timeout", 2)
    load.await_second(5)
    if not CONTROL:
        threading.Thread(target=keep_moving, args=[cluster], daemon=True).start()
    end = load.now() + 90
    load.await_second(end, 150)
    share = load.share_given_up(end - 40, end)
    return share <= 0.01, f"at {rate} transfers a second, {share:.1%} were given up in the last 40 s"


play(story)
