#!/usr/bin/env python3
"""A drain must end while only some nodes have a region.

Nine nodes stand in the zones a, b and c. Two are restarted as `eu/a` and `eu/b`, as docs/disasters.md says, which makes
five labels for three zones. A holder of the system range, which has five replicas, is then drained.

With CONTROL=1 the two are restarted with their old zones.
"""

from small_cluster import CONTROL, need, play, until
from watched_cluster import WatchedCluster


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(9, small=True).init("--ranges", 6)
    for node in "n1", "n2":
        cluster.zones[node] = ("" if CONTROL else "eu/") + cluster.zones[node]
        cluster.restart(node)
    is_known = until(
        20, lambda: {it["name"]: it["zone"] for it in cluster.must("status")["nodes"]} == cluster.zones
    )
    need(is_known, "the map has the old zones")
    leaver = max(cluster.must("status")["ranges"][-1]["replicas"])

    def held() -> list[int]:
        return [it["id"] for it in cluster.must("status")["ranges"] if leaver in it["replicas"]]

    cluster.run("node", "drain", leaver, timeout=20)
    return until(45, lambda: not held(), 2), f"after its drain, {leaver} holds the ranges {held()}"


play(story)
