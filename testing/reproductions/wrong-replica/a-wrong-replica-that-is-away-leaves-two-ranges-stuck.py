#!/usr/bin/env python3
"""n1 has a wrong balance with valid checksums, and n2 has copied it. n3 has the right row. The payer sends overdrafts to another range.
n2 is killed once the replicas differ, and misses a payment within the range. The operator keeps n3, and n2 starts again on its disk.

What must happen: n1 and n2 take copies, and the payments get verdicts (docs/troubleshooting.md, "Replicas differ").

What the bug did: the payee's key stayed in doubt, though all nodes were up.

The cause: n2 got its copy at once, and then gave second-hand parts. n1 had applied more than n3, so it got none. It took its word
back, but did not abstain, so the payee's range believed nobody.

EARLY=1 kills n2 before its checks are in the disputes. It is then not outvoted, and n3 must be kept once more.
CONTROL=1 leaves n2 running.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from small_cluster import CONTROL, Cluster, need, payment, play, puts, until

RIGHT, WRONG, PAYER, NEAR, FAR = 1_000_000, 9_000_000, "a/alice", "b/bob", "z/shop"


def story():
    cluster = Cluster(6)
    cluster.found({"": "n1 n2 n3", "y": "n4 n5 n6"}, system="n4 n5 n6")
    cluster.commit("n4", puts({NEAR: 0, FAR: 0}))
    cluster.stop("n2")
    cluster.open_accounts("n4", {PAYER: RIGHT})
    cluster.must("range", "split", "m")
    time.sleep(2)
    cluster.plant("n1", [PAYER], RIGHT, WRONG)
    time.sleep(2)
    cluster.stop("n3")
    cluster.start("n2", wait=False)
    need(until(40, lambda: cluster.count("n2", "copy_installed")), "n2 takes no copy")
    time.sleep(2)
    cluster.start("n3")
    time.sleep(0.5)

    pool = ThreadPoolExecutor(8)

    def pay(payee, amount, quiet=True):
        call = pool.submit(cluster.settle, "n4", payment(PAYER, payee, amount, quiet)[0], 20)
        time.sleep(0.02)
        return call

    def keep():
        return cluster.run("range", "resume", first, "--keep", "n3").returncode == 0

    def works():
        keep()
        return all(type(cluster.get("n4", key)) is int for key in (PAYER, FAR))

    first = cluster.must("status")["ranges"][0]["id"]
    calls = [pay(FAR, 5_000_000, quiet=False), *(pay(FAR, it) for it in (1_100_000, 1_200_000, 600_000))]
    need(until(10, lambda: cluster.disputes("n2"), 0.01), "the replicas do not differ")
    time.sleep(0.2 if os.environ.get("EARLY") else 0.9)
    if not CONTROL:
        cluster.kill("n2")
    calls.append(pay(NEAR, 600_000))
    time.sleep(3)
    need(keep(), "n3 cannot be kept")
    time.sleep(1)
    if not CONTROL:
        cluster.start("n2", wait=False)
    is_up = until(30, works, 2)
    told, balances = [call.result() for call in calls], [cluster.get("n4", key) for key in (PAYER, FAR)]
    return is_up, f"the verdicts are {told}, and the balances {balances}"


play(story)
