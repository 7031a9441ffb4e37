#!/usr/bin/env python3
"""The autopilot undoes moves by hand within seconds, although docs/operations.md says that it leaves them for a week.

An operator moves six ranges onto n1. Once balancing is on, two go back to the nodes that they came from, since the rule
gives way for a node with twice its share.

With CONTROL=1 only three ranges are moved to n1.
"""

from small_cluster import CONTROL, play, until
from watched_cluster import WatchedCluster, split_at

KEYS = [f"{letter}/" for letter in "bcdefg"]


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(9, small=True).init("--ranges", 1, *split_at(KEYS))
    cluster.must("settings", "--balance", "paused")
    cluster.fill(KEYS, 64)
    by_hand = KEYS[:3] if CONTROL else KEYS
    for number, key in enumerate(KEYS):
        [first] = {"n1", "n4", "n7"} & set(cluster.range_at(key)["replicas"])
        other = ["n4", "n7"][number % 2]
        if first != other:
            cluster.move(key, first, other)
        if key in by_hand:
            cluster.move(key, other, "n1")
    cluster.must("settings", "--balance", "on")
    undone = until(48, lambda: [key for key in by_hand if "n1" not in cluster.range_at(key)["replicas"]], 1)
    return not undone, f"of {len(by_hand)} ranges that were moved to n1 by hand, {undone} have left it"


play(story)
