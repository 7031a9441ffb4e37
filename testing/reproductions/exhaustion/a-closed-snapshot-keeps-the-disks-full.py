#!/usr/bin/env python3
"""The rows that a snapshot has held are not freed when it ends, so the nodes refuse puts with disks half empty of live
rows.

Three nodes have disks of 512 MiB and 150 MiB of rows. A client opens a snapshot of another prefix, a job overwrites
each row once, and the snapshot is closed. The tables stay at 300 MiB, and after some 60 MiB of new rows every put is
refused. That breaks promise 11.

Compactions carry both versions into the last level, whose tables nothing rewrites when the snapshot ends.

With CONTROL=1 there is no snapshot, and 140 MiB of new rows fit.
"""

import random
import time
from functools import partial

from small_cluster import CONTROL, need, play, until
from tessera import Client, Error, Transaction
from watched_cluster import WatchedCluster

OLD_MIB, NEW_MIB, VALUE_BYTES, BATCH, PATIENCE = 150, 140, 2000, 100, 60


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(3, disk="512m").init()
    client, refusals = Client(cluster.addresses), []

    def is_taken(batch: Transaction) -> bool:
        try:
            return client.transact(batch, timeout=3).committed
        except Error as error:
            refusals.append(error)
            return False

    def write(prefix: str, mebibytes: int) -> int:
        """Returns how many were written before the cluster kept refusing."""
        for first in range(0, (mebibytes << 20) // VALUE_BYTES, BATCH):
            batch = Transaction()
            for number in range(first, first + BATCH):
                batch = batch.put(f"{prefix}{number:06}", random.randbytes(VALUE_BYTES))
            if not until(PATIENCE, partial(is_taken, batch), 0.2):
                return first * VALUE_BYTES >> 20
        return mebibytes

    client.put("bank/alice/balance", "100")
    need(write("doc/", OLD_MIB) == OLD_MIB, "the rows do not fit")
    books = None if CONTROL else client.snapshot("bank/")
    need(write("doc/", OLD_MIB) == OLD_MIB, "the rows cannot be overwritten")
    if books:
        books.close()
    time.sleep(10)
    added = write("new/", NEW_MIB)
    return (
        added == NEW_MIB,
        f"{added} of {NEW_MIB} MiB were taken, and the tables have {cluster.mebibytes()} MiB {refusals[-1:]}",
    )


play(story)
