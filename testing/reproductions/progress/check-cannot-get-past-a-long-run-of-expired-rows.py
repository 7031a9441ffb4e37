#!/usr/bin/env python3
"""`tessera check` compares no row of a range that has a long run of expired rows.

24 million rows with keys in the order of time outlast their lifetimes, and lie side by side until the nodes drop them.
By default about 250 rows a second leave such a run at all times. With all nodes serving and no load, `tessera check`
then calls all three replicas unchecked.

A scan is charged nothing for a row that has gone. So one page of the comparison has the whole run, takes longer than a
page may, and is tried again as it was.

With CONTROL=1 one row in a thousand stays alive. A faster machine may need a higher MILLIONS.
"""

import os
import time

from small_cluster import CONTROL, need, play, until
from tessera import Client
from watched_cluster import WatchedCluster

ROWS = int(os.environ.get("MILLIONS", 24)) * 1_000_000


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(3, ["--block-cache", "64MiB", "--write-buffer", "32MiB"])
    # The short retention only has the rows go sooner.
    cluster.init("--ranges", 1, "--retention", "20m").must("settings", "--autopilot", "paused")
    client, began = Client(cluster.addresses), time.monotonic()
    for first in range(0, ROWS, 1_000_000):
        keys = (b"seen/%09d" % number for number in range(first, first + 1_000_000))
        cluster.in_bulk(keys, {"timed_put": {"value": b"1", "keep_for_ms": 1000}})
        need(time.monotonic() - began < 400, "the rows could not be written in time")
    if CONTROL:
        cluster.in_bulk((b"seen/%09d" % number for number in range(0, ROWS, 1000)), {"put": {"value": b"1"}})
    client.put("seen/zzz", "the one row that lives")
    need(until(90, lambda: client.get(b"seen/%09d" % (ROWS - 1)) is None, 1), "the rows have not expired")
    checked = cluster.run("check", timeout=150)
    cluster.await_ready(*cluster.ports)
    return (
        checked.returncode == 0,
        f"`tessera check` ends with {checked.returncode}: {(checked.stdout + checked.stderr)[-300:]}",
    )


play(story)
