"""Moves of ranges beside a load, as an operator would order them."""

import random
import time
from collections import Counter

from . import Failure
from .cluster import Cluster
from .load import Load

# With fewer replicas on a node, a move outlasts its second, and at one a second all ranges would soon be moving.
NARROW_REPLICAS_PER_NODE = 50


def figures_with_moves(cluster: Cluster, **flags: object) -> dict[str, object]:
    """Narrow ranges begin a move each second. Wide ones move one after another, so that one is always under way."""
    if 3 * cluster.shape.ranges >= NARROW_REPLICAS_PER_NODE * cluster.shape.nodes or cluster.options.overlapping_moves:
        return Load(cluster, moves_per_second=1, **flags).figures()
    load, seconds, failed = Load(cluster, **flags), [], 0
    while load.remaining() > 0:
        began = load.elapsed()
        try:
            move_one(cluster)
            seconds.append(load.elapsed() - began)
        except Failure:
            failed += 1
        load.sleep_until(began + 1)
    moves = {"moves": len(seconds), "longest_move_s": round(max(seconds, default=0), 1)}
    return load.figures() | moves | ({"moves_failed": failed} if failed else {})


def move_one(cluster: Cluster) -> None:
    """Any range goes from a node that has the most to the emptiest one that may take it, in the same zone if there is one."""
    ranges = cluster.ranges()
    held = Counter(name for entry in ranges for name in entry["replicas"])
    giver = max(cluster.nodes, key=lambda node: (held[node.name], random.random()))
    entry = random.choice([entry for entry in ranges if giver.name in entry["replicas"]])
    takers = [node for node in cluster.nodes if node.name not in entry["replicas"]]
    if not takers:
        raise Failure("every node holds every range, so nothing can move")
    taker = min(takers, key=lambda node: (node.zone != giver.zone, held[node.name]))
    cluster.ask("range", "move", entry["id"], "--from", giver.name, "--to", taker.name)
