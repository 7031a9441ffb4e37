#!/usr/bin/env python3
"""Rows that are deleted while any snapshot is open stay in the tables after it has ended, and every scan steps over them.

Two million rows under queue/ are deleted while a snapshot of bank/ is open. A minute after that is closed, a scan for
the one row that is left still takes seconds. That breaks promise 11.

The deletions ask for one compaction, which keeps the rows and their tombstones for the snapshot. Both are then in the
last level, which nothing rewrites.

With CONTROL=1 there is no snapshot, and the scan takes about 10 ms.
"""

import contextlib
import statistics
import time

from small_cluster import CONTROL, need, play, until
from tessera import Client, Error, Scan, Transaction
from watched_cluster import WatchedCluster

ROWS, PATIENCE, SLOW_SECONDS = 2_000_000, 60, 0.1


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(3, disk="30g").init()
    client = Client(cluster.addresses, timeout=10)

    def time_a_scan() -> float:
        began = time.monotonic()
        with contextlib.suppress(Error):
            receipt = client.transact(Transaction().scan(Scan.prefix("queue/", limit=1)))
            need([it.key for it in receipt.results[0].entries] == [b"queue/last"], "the scan has other rows")
        return time.monotonic() - began

    def seconds() -> float:
        return statistics.median(time_a_scan() for _ in range(3))

    client.put("queue/last", "1")
    client.put("bank/alice/balance", "100")
    keys = [b"queue/%012d" % number for number in range(ROWS)]
    cluster.in_bulk(keys, {"put": {"value": b"0123456789"}})
    books = None if CONTROL else client.snapshot("bank/")
    cluster.in_bulk(keys, {"delete": {}})
    time.sleep(20)
    if books:
        books.close()
    is_quick = until(PATIENCE, lambda: seconds() < SLOW_SECONDS, 3)
    return (
        is_quick,
        f"a scan for one row takes {seconds():.2f} s, and the tables have {cluster.mebibytes()} MiB",
    )


play(story)
