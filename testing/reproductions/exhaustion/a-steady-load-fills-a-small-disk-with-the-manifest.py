#!/usr/bin/env python3
"""A steady load fills a small disk with RocksDB's manifest, and the nodes then refuse nearly all writes.

Three nodes with a quota of 32 MiB have the same hundred rows overwritten again and again. Their long keys only make it
quick. That breaks promise 11.

The manifest grows with every drain and compaction. It is begun anew only at 1 GiB or at a start, however small the
disk.

With CONTROL=1 the nodes are restarted in turn from time to time.
"""

import random
import threading
import time

from small_cluster import CONTROL, need, play
from tessera import Client, NotApplied, Transaction, Unknown
from watched_cluster import WatchedCluster, say

KEY_BYTES, SECONDS = 4000, 200


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(3, ["--disk-quota", "32MiB"], small=True).init(
        "--ranges", 1, "--retention", "2s"
    )
    client, errors, commits = Client(cluster.addresses), [], []

    def keep_writing() -> None:
        while True:
            rows = Transaction()
            for _ in range(10):
                rows = rows.put(
                    f"page/{random.randrange(100):03}/".ljust(KEY_BYTES, "x"), random.randbytes(2000)
                )
            try:
                client.transact(rows, timeout=2)
                commits.append(time.monotonic())
            except (NotApplied, Unknown) as error:
                errors.append(error)
                time.sleep(0.5)

    for _ in range(3):
        threading.Thread(target=keep_writing, daemon=True).start()
    began = time.monotonic()
    while time.monotonic() < began + SECONDS:
        time.sleep(10)
        manifests = cluster.mebibytes("MANIFEST*")
        say(f"{len(commits)} commits, and manifests of {manifests} MiB")
        first, last = (
            sum(at < began + 20 for at in commits),
            sum(at > time.monotonic() - 20 for at in commits),
        )
        if 10 * last < first and (refusals := [it for it in errors[-10:] if "full" in str(it)]):
            return False, f"{last} writes commit in 20 s where {first} did: {refusals[-1]}"
        if CONTROL and max(manifests) > 4:
            cluster.restart(*cluster.ports)
    need(len(commits) > 4000, f"only {len(commits)} writes have committed")
    return True, f"writes still commit after {len(commits)} of them"


play(story)
