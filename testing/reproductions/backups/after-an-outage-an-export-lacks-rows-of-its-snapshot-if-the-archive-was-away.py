#!/usr/bin/env python3
"""While the horizon lags, an export must have the rows of a snapshot of its time, even if the archive was away then.

The cluster is off for 25 s, with a retention of 60 s, so rows go late. Six snapshots are then read while the archive's
folder is away for 30 s. Once the archive has every write, the export of each snapshot's time must have the same rows
(promises 13 and 15).

With CONTROL=1 the archive stays.
"""

import contextlib
import time

from faulty_cluster import FaultyCluster
from small_cluster import CONTROL, need, play
from tessera._wire import tessera_pb2 as pb
from watched_cluster import write


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(3, "abc").init("--ranges", 2, "--retention", "60s")
    cluster.must("backup", "start", "--to", cluster.archive)
    first = int(time.time() * 1000)
    rows = [{"key": b"acct/%03d" % n, "value": b"x", "expires_unix_ms": first + 500 * n} for n in range(250)]
    cluster.commit("n1", write("a", [{"timed_put": it} for it in rows]))
    cluster.outage(25)
    seen = {}
    with contextlib.nullcontext() if CONTROL else cluster.archive_away():
        for _ in range(6):
            time.sleep(5)
            opened = cluster.call(
                "n1", "Snapshots/Open", pb.OpenSnapshotRequest(), pb.OpenSnapshotResponse, 5
            )
            read = pb.ReadSnapshotRequest(snapshot=opened.snapshot, scan={"limit": 5000})
            page = cluster.call("n1", "Snapshots/Read", read, pb.ReadSnapshotResponse, 5)
            seen[opened.at_unix_ns] = {it.key.decode() for it in page.entries}
    cluster.must("backup", "now")
    cluster.must("backup", "verify", "--from", cluster.archive)
    worst = max(
        len(keys ^ need(cluster.export("--at", at), "an export fails").keys()) for at, keys in seen.items()
    )
    return not worst, f"an export differs from the snapshot of its time in up to {worst} rows"


play(story)
