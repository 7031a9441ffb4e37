#!/usr/bin/env python3
"""Each snapshot leaves tiny tables behind that are never merged, and each table holds a file descriptor.

A client pays, appends a row under a key that goes by time, and opens and closes a snapshot, 600 times. Each node then
has about 1,200 tables with 1 MiB in all, and as many open files. At its limit of open files a node exits. That breaks
promise 11.

Each snapshot has the write buffer drained. A table that overlaps no other goes straight into the last level, where
nothing joins it to its neighbours.

With CONTROL=1 there are no snapshots.
"""

import time
import uuid

from small_cluster import CONTROL, need, play, until
from tessera import Client, Transaction
from watched_cluster import WatchedCluster

ROUNDS, TABLES_MAX, PATIENCE = 600, 300, 30


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(3, disk="1g").init()
    client = Client(cluster.addresses, slow=5)
    for number in range(ROUNDS):
        row = f"bank/journal/{time.time_ns()}/{uuid.uuid4()}"
        client.transact(Transaction().add("bank/alice/balance", 1).put(row, "+1 interest"))
        if not CONTROL:
            with client.snapshot("bank/") as books:
                need(
                    int(books.get("bank/alice/balance").value) == number + 1,
                    "the snapshot has another balance",
                )
    is_bounded = until(PATIENCE, lambda: len(cluster.store_files("n1")) <= TABLES_MAX)
    open_files = len(list(cluster.proc("n1").glob("fd/*")))
    return (
        is_bounded,
        f"a node at rest has {len(cluster.store_files('n1'))} tables and {open_files} open files",
    )


play(story)
