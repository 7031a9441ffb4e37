"""Rows in which the autopilot moves ranges under load."""

import time
from argparse import Namespace
from collections.abc import Callable

from . import Failure
from .cluster import Cluster, Clusters
from .load import Load

POLL_SECONDS = 0.25


def repair(clusters: Clusters, options: Namespace, rate: int | None) -> dict[str, object]:
    """a node is replaced by the autopilot, returns, and takes its share again, at a third of peak"""
    cluster = clusters.get()
    *others, node = cluster.nodes
    cluster.ask("settings", "--repair", "on", "--repair-after", "1s")
    load = Load(cluster, rate=rate or options.peak // 3)
    load.sleep_until(options.seconds / 10)
    ranges, sizes = cluster.ranges(), [other.disk_mib("store") for other in others]
    held_mib = sum(entry["bytes"] for entry in ranges if node.name in entry["replicas"]) >> 20
    with node.killed():
        load.mark("killed")
        seconds_until(cluster, lambda ranges: any(entry["moving"] for entry in ranges))
        repair_s = seconds_until(cluster, lambda ranges: not any(node.name in entry["replicas"] for entry in ranges))
        taken_mib = [other.disk_mib("store") - size for other, size in zip(others, sizes)]
        cluster.ask("settings", "--balance", "on")
    load.mark("back")
    seconds_until(cluster, lambda ranges: any(node.name in entry["replicas"] for entry in ranges))
    share_s = seconds_until(cluster, lambda _: not is_joining(cluster, node.name))
    ended_under_load, ranges = load.remaining() > 0, cluster.ranges()
    shares = [sum(entry["bytes"] for entry in ranges if one.name in entry["replicas"]) for one in cluster.nodes]
    figures = load.figures() | {"held_mib": held_mib, "repair_s": repair_s, "most_taken_mib": max(taken_mib)}
    clusters.stop()
    uneven = round(max(abs(share * len(shares) / sum(shares) - 1) for share in shares), 2)
    return figures | {"share_s": share_s, "uneven": uneven, "ended_under_load": ended_under_load}


def merging(clusters: Clusters, options: Namespace, rate: int | None) -> dict[str, object]:
    """the autopilot merges the ranges that --ranges gives, at half of peak"""
    cluster = clusters.get()
    load, counts = Load(cluster, rate=rate or options.peak // 2), []
    load.sleep_until(0)
    cluster.ask("settings", "--autopilot", "on", "--merge-after", "0s")
    for tenth in range(1, 11):
        load.sleep_until(options.seconds * tenth / 10)
        counts.append(len(cluster.ranges()))
    figures = load.figures() | {"ranges_by_tenth": counts}
    clusters.stop()
    return figures


def is_joining(cluster: Cluster, name: str) -> bool:
    return any(entry["name"] == name and entry["state"] == "joining" for entry in cluster.ask("status")["nodes"])


def seconds_until(cluster: Cluster, holds: Callable[[list[dict]], bool], limit: float = 600) -> float:
    began = time.monotonic()
    while not holds(cluster.ranges()):
        if time.monotonic() - began > limit:
            raise Failure(f"the autopilot did not end its moves within {limit} s")
        time.sleep(POLL_SECONDS)
    return round(time.monotonic() - began, 1)
