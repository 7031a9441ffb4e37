#!/usr/bin/env python3
"""A node rewrites all its long rows soon after its first restart, where it should only move their tables down.

Three new nodes take 200 MiB of long keys and are restarted, which gives them all their tiers. The next 60 MiB can then
cost over 320 MiB of compaction. That breaks no promise, and does not show in every run.

The tiers count on trivial moves, which RocksDB does not make in a manual compaction of a family with a compaction
filter.

With CONTROL=1 the nodes have all their tiers from the start.
"""

import random
import time

from small_cluster import CONTROL, play, puts
from watched_cluster import WatchedCluster

OLD_MIB, NEW_MIB = 200, 60


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(3, ["--write-buffer", "1MiB"], disk="1500m").init()

    def write(mebibytes: int) -> int:
        """Returns the mebibytes that the compactions of n1 have written since its start, once they rest."""
        for _ in range(mebibytes):
            keys = (f"ledger/{random.getrandbits(256):064x}" for _ in range(1000))
            cluster.commit("n1", puts({key: random.randbytes(1000) for key in keys}))
        spent, last = -1, -2
        while spent != last:
            time.sleep(5)
            spent, last = cluster.metric("n1", 'spent_bytes_total{work="compaction"'), spent
        return int(spent) >> 20

    if CONTROL:
        time.sleep(5)
        cluster.restart(*cluster.ports)
    write(OLD_MIB)
    cluster.restart(*cluster.ports)
    old = cluster.mebibytes()[0]
    spent = write(NEW_MIB)
    return (
        spent < NEW_MIB + old // 2,
        f"{NEW_MIB} MiB of new rows on {old} MiB of old ones cost {spent} MiB of compaction",
    )


play(story)
