#!/usr/bin/env python3
"""A backup takes nodes with the least memory that Tessera accepts past their limit.

Four nodes have a limit of 256 MiB, and carry 7,000 transfers a second within it. `tessera backup start` can then take
them past 300 MiB, where docs/operations.md says that a node shrinks its buffers to fit. The limit is only shown to the
nodes and not enforced, so that their memory can be read.

The parts of a base and the orders of slices keep their full size, however little memory there is.

With CONTROL=1 no backup is started.
"""

import time

from small_cluster import CONTROL, need, play
from small_disks import announce_memory
from watched_cluster import Transfers, WatchedCluster

LIMIT_MIB = 256


def story() -> tuple[bool, str]:
    announce_memory(LIMIT_MIB)
    cluster = WatchedCluster(4, zones="abcd").init("--ranges", 16)
    need(
        cluster.metric("n1", "tessera_memory_limit_bytes") == LIMIT_MIB << 20,
        "the nodes do not see the limit",
    )
    Transfers(cluster, "--accounts", 100_000, "--seconds", 200, "--rate", 7000, "--row-bytes", 300)

    def peak(seconds: int) -> int:
        """Counts only anonymous memory, which the kernel cannot take back."""
        end, most = time.monotonic() + seconds, 0
        while time.monotonic() < end:
            most = max(most, *(cluster.memory_mib(node, "RssAnon") for node in cluster.ports))
            time.sleep(0.1)
        return most

    before = peak(15)
    if not CONTROL:
        cluster.spawn("backup", "start", "--to", cluster.archive)
    after = peak(30)
    return max(
        before, after
    ) <= LIMIT_MIB, f"under a limit of {LIMIT_MIB} MiB a node takes {before} MiB, and then {after}"


play(story)
