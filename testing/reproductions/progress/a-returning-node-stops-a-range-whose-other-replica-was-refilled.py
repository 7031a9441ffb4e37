#!/usr/bin/env python3
"""A node's return must not stop a range that served without it, if the operator has waited for /readyz (promise 7).

The disk of n2 is replaced, and the operator waits until it is ready and nothing moves. n3 is then stopped for a minute,
and payments go on. They must go on while n3 replays what it has missed. That needs n2 as a witness, so it may be ready
only once its copy is verified.

With CONTROL=1, n2 is restarted on its own disk. It needs 3 GB under $TMPDIR.
"""

import time

from refilled import FLAGS, replace_disk, stop_the_third
from small_cluster import need, play, until
from watched_cluster import Payer, Transfers, WatchedCluster


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(3, FLAGS).init("--ranges", 2)
    cluster.must("settings", "--split", "paused", "--merge", "paused")
    Transfers(cluster, "--accounts", 100_000, "--seconds", 15, "--rate", 4000, "--row-bytes", 2000).result()
    Transfers(cluster, "--accounts", 100_000, "--seconds", 600, "--rate", 8000, "--row-bytes", 10)
    payer = Payer(cluster.addresses[:1], "acct/0~", 20)
    time.sleep(2)
    replace_disk(cluster)
    stop_the_third(cluster, payer)
    cluster.start("n3", wait=False)
    back = time.monotonic()
    until(100, lambda: cluster.is_ready("n3"))
    time.sleep(4)
    silence = payer.longest_silence(back)
    need(cluster.count("n3", "block_replayed"), "n3 has replayed nothing")
    return silence < 3, f"when n3 came back, no payment was confirmed for {silence:.1f} s"


play(story)
