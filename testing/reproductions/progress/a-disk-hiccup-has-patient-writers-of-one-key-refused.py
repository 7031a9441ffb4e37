#!/usr/bin/env python3
"""One slow sync on two replicas has patient writers of one key refused as overload.

Six nodes take 400 adds a second to one key, each with a deadline of a minute. The syncs of two of its replicas stall
once, for half a second. Dozens of the adds are refused, although all the others are answered within about a second. The
contract refuses a request with a deadline only if its answer would come too late, or too many are waiting.

A replica refuses its vote once more than 8 writers wait and the key has served none for 250 ms, whatever their
deadlines.

With CONTROL=1 no sync stalls.
"""

import collections
import time

from small_cluster import CONTROL, need, play
from tessera._wire import tessera_pb2 as pb
from watched_cluster import DialledCluster, write

KEY = "acct/1"


def add() -> pb.TransactRequest:
    return write(KEY, [{"add": {"key": KEY.encode(), "delta": 1}}])


def story() -> tuple[bool, str]:
    cluster = DialledCluster(6, zones="abcdef").init("--ranges", 2)
    nodes, calls = list(cluster.ports), []
    for node in nodes:
        cluster.commit(node, add())
    stalled = [] if CONTROL else cluster.range_at(KEY)["replicas"][:2]
    time.sleep(1)
    for number in range(500):
        # Only a sync that begins between these two adds is slow.
        if number in (100, 150):
            cluster.dial(stalled, sync_micros=500_000 if number == 100 else 0)
        calls.append(cluster.begin(nodes[number % 6], "Store/Transact", add(), pb.TransactResponse, 60))
        time.sleep(0.002)
    codes = collections.Counter(call.code().name for call in calls)
    need(set(codes) <= {"OK", "RESOURCE_EXHAUSTED"}, f"the cluster is not healthy: {codes}")
    return not codes[
        "RESOURCE_EXHAUSTED"
    ], f"{codes['RESOURCE_EXHAUSTED']} of 500 writers with a minute to wait were refused"


play(story)
