#!/usr/bin/env python3
"""A quiet range must not wait for a replay that gives way to another range's transactions (promise 7).

Three nodes have a busy range of accounts, and a large, quiet range of a shop. The disk of n2 is replaced, and the
operator waits until it is ready. n3 is then stopped for a minute, and comes back to crowded cores. The shop's payments
must go on.

With CONTROL=1, n2 is restarted on its own disk. It needs 3 GB under $TMPDIR.
"""

import time

from refilled import FLAGS, replace_disk, stop_the_third
from small_cluster import need, play, until
from watched_cluster import Payer, Transfers, WatchedCluster

ACCOUNTS = ("--accounts", 2000, "--row-bytes", 10)


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(3, FLAGS).init("--ranges", 1, "--split-at", "shop/")
    cluster.must("settings", "--split", "paused", "--merge", "paused")
    cluster.fill(["shop/old/"], 800, rows=1000, size=300)
    Transfers(cluster, *ACCOUNTS, "--seconds", 1, "--rate", 100).result()
    payer = Payer(cluster.addresses[:1], "shop/pay/", 20)
    replace_disk(cluster)
    Transfers(cluster, *ACCOUNTS, "--seconds", 600, "--rate", 10_000)
    stop_the_third(cluster, payer)
    cluster.crowd(2)
    time.sleep(3)
    cluster.start("n3", wait=False)
    back = time.monotonic()
    time.sleep(5)
    until(30, lambda: cluster.is_ready("n3"))
    silence = payer.longest_silence(back)
    need(cluster.count("n3", "block_replayed"), "n3 has replayed nothing")
    return silence < 6, f"when n3 came back, the shop's range confirmed no payment for {silence:.1f} s"


play(story)
