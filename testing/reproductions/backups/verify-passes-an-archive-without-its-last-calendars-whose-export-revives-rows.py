#!/usr/bin/env python3
"""An archive that lacks its newest calendars must not pass `tessera backup verify` and export rows that had gone.

The archive of a running cluster is copied folder by folder in the order of their names, as rsync does, and 20 s pass
between notes/ and slices/. No export of the copy may have rows that a scan before its time no longer found (promises 13
and 15).

With CONTROL=1, notes/ is copied last.
"""

import shutil
import time

from faulty_cluster import FaultyCluster
from small_cluster import CONTROL, play
from tessera import Client, Scan


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(3, "abc").init("--ranges", 2, "--retention", "60s")
    notes, early = cluster.folder / "archive/notes", cluster.folder / "notes"
    cluster.must("backup", "start", "--to", cluster.archive)
    cluster.in_bulk(
        (b"voucher/%d" % n for n in range(10)), {"timed_put": {"value": b"900", "keep_for_ms": 8000}}
    )
    cluster.must("backup", "now")
    shutil.copytree(notes, early)
    time.sleep(20)
    found = list(Client(cluster.addresses).scan(Scan("", "")))
    at = cluster.must("backup", "now")["at"]
    cluster.kill(*cluster.ports)
    cluster.reachable = ["n1"]
    if not CONTROL:
        shutil.rmtree(notes)
        early.rename(notes)
    verified = cluster.try_to("backup", "verify", "--from", cluster.archive).returncode
    rows = cluster.export("--at", at)
    is_right = verified != 0 or rows is None or len(rows) == len(found)
    return (
        is_right,
        f"a scan finds {len(found)} rows, verify ends with {verified}, and a later export has {rows}",
    )


play(story)
