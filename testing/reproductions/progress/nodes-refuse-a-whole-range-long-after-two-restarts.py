#!/usr/bin/env python3
"""Nodes refuse a payment for lack of a majority, half a minute after two of its replicas were restarted in turn.

All fifteen nodes are up by then, and the range never lacked a majority. The refusal applies nothing, and the client
libraries send again. That breaks promise 7.

A broken connection marks a peer as silent until it is heard again, and a node that starts greets only a few others. The
rest refuse on that stale word, and probe only afterwards.

With CONTROL=1 only one replica is restarted.
"""

import time

from small_cluster import CONTROL, play
from tessera._wire import tessera_pb2 as pb
from watched_cluster import WatchedCluster, write

KEY = "acct/70000001"


def payment() -> pb.TransactRequest:
    return write(KEY, [{"add": {"key": KEY.encode(), "delta": 1}}])


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(15, zones="abcdefghijklmno", small=True).init("--ranges", 5)
    cluster.must("settings", "--autopilot", "paused")
    replicas = [node for node in cluster.ports if node in cluster.range_at(KEY)["replicas"]]
    for node in cluster.ports:
        cluster.commit(node, payment())
    time.sleep(3)
    cluster.restart(*replicas[: 1 if CONTROL else 2])
    time.sleep(30)
    errors = {
        node: cluster.begin(node, "Store/Transact", payment(), pb.TransactResponse, 5).exception()
        for node in cluster.ports
    }
    refusers = [node for node, error in errors.items() if error and "majority" in error.details()]
    return not refusers, f"30 s after the last restart, {refusers} refuse a payment for lack of a majority"


play(story)
