#!/usr/bin/env python3
"""An operator moves three ranges from n1 to n4, where their left neighbours already are. Each is then merged with that neighbour,
which moves nothing. n4 has one and a half times its share, and three ranges that nobody has moved. Balancing is turned on.

What must happen: "For a week, balancing does not undo a range's latest move if it was made for load or by hand, unless a node
has twice its share" (docs/operations.md, The autopilot). So those keys do not go back to n1.

What happens: they are back within a minute. A split gives both halves the range's last move, but `Draft::merge` in
crates/map/src/change/ranges.rs keeps only the left range's, and `would_undo` in placement/precedent.rs goes by that alone.

A fix: keep the later of the two moves. CONTROL=1 leaves out the merges.
"""

import itertools
import random
import time

from small_cluster import CONTROL, Cluster, need, play, puts


def story():
    cluster = Cluster(4, ["--gossip", "200ms"], zones="abca")
    cluster.found(dict.fromkeys(["", *(f"r{n:02}" for n in range(1, 12))]))
    cluster.must("settings", "--range-size", "16MiB")
    for n in range(12 * 6):
        cluster.commit("n2", puts({f"r{n % 12:02}/{n}": random.randbytes(600_000)}))
    ranges = cluster.must("status")["ranges"][:-1]
    pairs = [
        (left, right)
        for left, right in itertools.pairwise(ranges)
        if "n4" in left["replicas"] and "n1" in right["replicas"]
    ][:3]
    need(len(pairs) == 3, "the ranges do not lie as expected")
    for left, right in pairs:
        cluster.must("range", "move", right["id"], "--from", "n1", "--to", "n4")
        if not CONTROL:
            cluster.must("range", "merge", left["id"])
    cluster.must("settings", "--balance", "on")
    time.sleep(45)
    status = cluster.must("status")
    print(
        "balancing has made", [it for it in status["autopilot"]["past_moves"] if it["reason"] != "operator"]
    )

    def holders(key):
        return [it for it in status["ranges"][:-1] if it["start"] <= key][-1]["replicas"]

    back = [right["start"] for _, right in pairs if "n1" in holders(right["start"])]
    return not back, f"of the keys that were moved off n1 by hand, {back or 'none'} are back there"


play(story)
