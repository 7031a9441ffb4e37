#!/usr/bin/env python3
"""A put whose `expires_unix_ms` has passed must delete its key, although expiries are rounded up (promise 15).

The retention is the default one, and the expiry ten seconds ago.

With CONTROL=1 the expiry is an hour ago.
"""

import time

from small_cluster import CONTROL, play, puts, until
from tessera import Client
from watched_cluster import WatchedCluster, write

STEP_MS, AGO_MS = 86_400_000 // 256, 3_600_000 if CONTROL else 10_000


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(3, small=True).init("--ranges", 1)
    until(40, lambda: 15_000 < time.time() * 1000 % STEP_MS < STEP_MS - 15_000)
    cluster.commit("n1", puts({"offer": "open"}))
    put = {"key": b"offer", "value": b"lapsed", "expires_unix_ms": int(time.time() * 1000) - AGO_MS}
    cluster.commit("n1", write("offer", [{"timed_put": put}]))
    entry = Client(cluster.addresses).get("offer")
    return entry is None, f"a put that expired {AGO_MS // 1000} s ago is read back as {entry}"


play(story)
