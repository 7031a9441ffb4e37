#!/usr/bin/env python3
"""While a cluster is given regions node by node, no zone may get a majority of a range.

Five nodes are in the zones a, b, c, a and b, with uneven shares of the bytes. The first is restarted as `eu/a`, as
docs/disasters.md says. The autopilot must not take `a` and `eu/a` for two zones.

With REPLICAS=5 there are nine nodes, two get a region, and a third dies. With CONTROL=1 the nodes are restarted
with their old zones.
"""

import os
import time

from small_cluster import CONTROL, need, play, until
from watched_cluster import WatchedCluster

FIVE = os.environ.get("REPLICAS") == "5"


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(9 if FIVE else 5, small=True).init(
        "--ranges", 12, "--replicas", 5 if FIVE else 3
    )
    true_zones = dict(cluster.zones)

    def exposed() -> list[int]:
        at_rest = [it for it in cluster.must("status")["ranges"] if not it["moving"]]
        zones = {it["id"]: [true_zones[node] for node in it["replicas"]] for it in at_rest}
        return [number for number, own in zones.items() if 2 * max(map(own.count, own)) > len(own)]

    def is_repaired() -> bool:
        return not any("n6" in it["replicas"] or it["moving"] for it in cluster.must("status")["ranges"])

    if not FIVE:
        cluster.fill([f"acct/{number * 1_000_000:08}/" for number in range(100)], 1, rows=10, size=100_000)
    need(not exposed(), "a zone has a majority from the start")
    for node in ["n1", "n2"] if FIVE else ["n1"]:
        cluster.zones[node] = ("" if CONTROL else "eu/") + true_zones[node]
        cluster.restart(node)
    if FIVE:
        until(20, lambda: {it["name"]: it["zone"] for it in cluster.must("status")["nodes"]} == cluster.zones)
        cluster.must("settings", "--repair-after", "10s")
        cluster.kill("n6")
        need(until(100, is_repaired, 2), "the dead node's replicas are not replaced")
    else:
        until(120, exposed, 2)
    time.sleep(10)
    return not (found := exposed()), f"the ranges {found} have a majority in one zone"


play(story)
