#!/usr/bin/env python3
"""A snapshot cannot give its one row on an idle cluster, once tens of millions of newer rows lie in the way.

A client opens a snapshot of events/, and forty million rows are appended there. Each read of the snapshot's newest rows
then ends with "too few replicas have answered". That breaks promise 7.

A page counts only the rows that it is offered. RocksDB passes over all newer rows within one step, which outlasts the
request and leaves no edge to go on from.

With CONTROL=1 the rows go under another prefix. It needs about 8 GB of memory.
"""

import time

from small_cluster import CONTROL, need, play
from tessera import Client, Error, Scan
from watched_cluster import WatchedCluster

ROWS, STEP, WRITING_SECONDS, SLOW_SECONDS = 40_000_000, 1_000_000, 220, 3


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(3, ["--block-cache", "64MiB", "--write-buffer", "64MiB"], disk="30g").init()
    client = Client(cluster.addresses)
    client.put("events/000000000000", "the only event before the snapshot")
    books, began, rows = client.snapshot("events/"), time.monotonic(), 0
    prefix = b"others" if CONTROL else b"events"
    while rows < ROWS and time.monotonic() - began < WRITING_SECONDS:
        keys = (b"%s/%012d" % (prefix, number) for number in range(rows + 1, rows + STEP + 1))
        cluster.in_bulk(keys, {"put": {"value": b"1"}})
        rows += STEP
    time.sleep(5)
    began = time.monotonic()
    try:
        found = [it.key for it in books.scan(Scan.prefix("events/", limit=10, reverse=True))]
    except Error as error:
        need(getattr(error, "code", None) != "OUT_OF_RANGE", f"the snapshot is lost: {error}")
        return False, f"behind {rows} newer rows, the snapshot's one row cannot be read: {error}"
    took = time.monotonic() - began
    need(found == [b"events/000000000000"], "the snapshot has other rows")
    return took < SLOW_SECONDS, f"behind {rows} newer rows, the snapshot's one row takes {took:.2f} s"


play(story)
