#!/usr/bin/env python3
"""Large rows that have expired keep their space if small rows that live lie between them.

Each order has two small rows that are kept for good, and beside them a receipt of 20 kB with a lifetime. All receipts
expire, so that 99% of every table could be dropped. Ten retentions later no table has been rewritten. That breaks
promise 15.

The sample that judges a table counts rows and not bytes, and misses the large row that ends a block.

With CONTROL=1 the receipts have a prefix of their own.
"""

import random

from small_cluster import CONTROL, need, play, until
from tessera import Client, RequestId, Transaction
from watched_cluster import WatchedCluster

RETENTION, KEEP = 8, 30


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(3, small=True).init("--ranges", 1, "--retention", f"{RETENTION}s")
    client = Client(cluster.addresses)
    for _ in range(250):
        rows = Transaction()
        for _ in range(10):
            account = f"acct/{random.randrange(1000):08}/"
            order = RequestId.new(account).row(account)
            receipt = (b"receipts/" if CONTROL else b"") + order + b"/receipt"
            rows = rows.put(order + b"/amount", "998").put(order + b"/payee", "acct/00000007")
            rows = rows.put(receipt, random.randbytes(20_000), keep_for=KEEP)
        client.transact(rows, timeout=30)
    full = cluster.mebibytes("*")
    need(min(full) > 30, f"the tables have only {full} MiB")
    need(until(KEEP + 15, lambda: client.get(receipt) is None, 1), "the last receipt has not gone")
    has_shrunk = until(10 * RETENTION, lambda: max(cluster.mebibytes("*")) < min(full) / 2, 2)
    return (
        has_shrunk,
        f"the tables had {full} MiB, and have {cluster.mebibytes('*')} MiB without the receipts",
    )


play(story)
