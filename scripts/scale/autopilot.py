"""The autopilot, left alone: 30 nodes with uneven data grow to 60 under load, rest, and lose one."""

import os
import signal
import time
from collections import Counter
from pathlib import Path

from cluster import Cluster, scrape, total

ACCOUNTS = "--accounts 100000"
REPAIR_AFTER_SECONDS = 10
# Longer than the autopilot watches an imbalance before it acts.
REST_SECONDS = 40
LOAD_SECONDS = 150


class Observer:
    """Follows the map, and adds up the bytes of the ranges that it sees moved."""

    def __init__(self, cluster):
        self.cluster, self.began = cluster, time.monotonic()
        self.moves, self.counted, self.timeline = [], 0, []
        self.status, self.shape, self.changed_at = None, None, self.began

    def look(self):
        time.sleep(0.25)
        status = self.status = self.cluster.run("status")
        ranges = {entry["id"]: entry for entry in status["ranges"]}
        for move in status["autopilot"]["past_moves"]:
            # Both halves of a split range remember its last move.
            move |= ranges[move["range"]]
            if not any(self.is_same(move, known) for known in self.moves):
                self.moves.append(move)
        shape = [entry["replicas"] for entry in status["ranges"]]
        if shape != self.shape or status["moves"]:
            self.shape, self.changed_at = shape, time.monotonic()
        second = round(time.monotonic() - self.began)
        if not self.timeline or self.timeline[-1]["second"] < second:
            held = [node["bytes"] >> 10 for node in status["nodes"] if node.get("flag") != "down"]
            point = {"least_kib": min(held), "most_kib": max(held), "moves": len(self.moves)}
            self.timeline.append({"second": second, **point})
        return status

    @staticmethod
    def is_same(move, known):
        return all(move[field] == known[field] for field in ("epoch", "from", "to")) and overlap(move, known)

    def goes_back(self, move):
        """Whether it takes keys to a node that they have left before."""
        return any(old["epoch"] < move["epoch"] and old["from"] == move["to"] and overlap(old, move) for old in self.moves)

    def await_rest(self):
        """Returns how long it took until the last change."""
        began = self.changed_at = time.monotonic()
        while time.monotonic() - self.changed_at < REST_SECONDS:
            self.look()
        return round(self.changed_at - began, 1)

    def take_stock(self):
        """What has been moved since the last call, and how even the nodes are."""
        moves = self.moves[self.counted :]
        self.counted = len(self.moves)
        nodes = [node for node in self.status["nodes"] if node.get("flag") != "down"]
        return {
            "moves": Counter(move["reason"] for move in moves),
            "moved_back": sum(map(self.goes_back, moves)),
            "moved_bytes": sum(move["bytes"] for move in moves),
            "held_bytes": sum(node["bytes"] for node in nodes),
            "of_the_mean": extremes([node["bytes"] for node in nodes]),
            "ranges": len(self.status["ranges"]) - 1,
            "replica_sets": self.status["autopilot"]["replica_sets"],
        }


def overlap(one, other):
    key = lambda text: text.encode().decode("unicode_escape")
    return key(one["start"]) < key(other["end"]) and key(other["start"]) < key(one["end"])


def extremes(figures):
    return [round(pick(figures) * len(figures) / sum(figures), 3) for pick in (min, max)]


def table_bytes(node):
    return sum(table.stat().st_size for table in Path(node["data_dir"]).glob("**/rows-*/*.sst"))


def copies(cluster):
    return total(scrape(cluster.nodes), 'tessera_events_total{event="copy_installed"}')


def story(options):
    with Cluster(options, 30, 300, "--autopilot") as cluster:
        cluster.run(f"settings --range-size 4MiB --repair-after {REPAIR_AFTER_SECONDS}s")
        observer = Observer(cluster)
        filled = cluster.bench(f"{ACCOUNTS} --skew zipf --rate 150 --seconds 60 --row-bytes 32000")
        while cluster.processes[-1].poll() is None:
            observer.look()
        observer.await_rest()
        yield "filled", {**observer.take_stock(), "bench": filled()}

        load = cluster.bench(f"{ACCOUNTS} --skew uniform --rate 200 --seconds {LOAD_SECONDS}")
        installed = copies(cluster)
        for _ in range(30):
            cluster.add_node()
        seconds = observer.await_rest()
        grown = {**observer.take_stock(), "seconds": seconds, "copies_installed": copies(cluster) - installed}
        yield "grown", {**grown, "of_the_least": round(grown["moved_bytes"] / (grown["held_bytes"] / 2), 3)}

        until = time.monotonic() + 30
        while time.monotonic() < until:
            observer.look()
        on_disk = extremes([table_bytes(node) for node in cluster.nodes])
        yield "steady", {**observer.take_stock(), "table_files_of_the_mean": on_disk}

        victim, killed_at = cluster.nodes[9], time.monotonic()
        os.kill(victim["pid"], signal.SIGKILL)
        while any(victim["name"] in entry["replicas"] for entry in observer.look()["ranges"]):
            pass
        whole_after = round(time.monotonic() - killed_at, 1)
        observer.await_rest()
        yield "repaired", {**observer.take_stock(), "whole_after_s": whole_after}
        yield "timeline", observer.timeline
        yield "load", load()
