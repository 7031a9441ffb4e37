#!/usr/bin/env python3
"""`tessera init` makes 8 ranges for 48 founders, so half of them hold no data, and no command says so.

The default of --ranges does not depend on the founders, and the autopilot splits only ranges that are large or very
busy. That breaks no promise.

With CONTROL=1 the command is given --ranges 96.
"""

import time

from small_cluster import CONTROL, need, play
from watched_cluster import Transfers, WatchedCluster

NODES = 48


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(NODES, small=True)
    founded = cluster.run("init", *(["--ranges", 96] if CONTROL else []), timeout=200)
    need(founded.returncode == 0, f"`tessera init` fails: {founded.stderr[-300:]}")
    Transfers(cluster, "--accounts", 20_000, "--seconds", 60, "--rate", 1000)
    time.sleep(20)
    empty = NODES - len({node for it in cluster.ranges() for node in it["replicas"]})
    is_told = "--ranges" in founded.stdout + founded.stderr + cluster.status()
    words = f"{empty} of {NODES} nodes hold no data, and {'a' if is_told else 'no'} command names --ranges"
    return empty < NODES / 4 or is_told, words


play(story)
