#!/usr/bin/env python3
"""n3 was once outvoted and repaired. Later n1 has a wrong balance, and n2 is dead. Three payments halt the range. n1 is restarted, and the
operator keeps n3. The payments must get verdicts. They got none: the restart renewed n1's taint from the old dispute,
so it did not abstain. CONTROL=1 leaves out the earlier wrong row.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from small_cluster import CONTROL, Cluster, need, payment, play, until

RIGHT, WRONG, PAYER, NEAR, FAR = 1_000_000, 9_000_000, "a/alice", "b/bob", "z/shop"


def story():
    cluster = Cluster(6)
    cluster.found({"": "n1 n2 n3", "y": "n4 n5 n6"}, system="n4 n5 n6")
    cluster.open_accounts("n4", {PAYER: RIGHT, "c/carol": RIGHT}, {NEAR: 0, FAR: 0})
    if not CONTROL:
        cluster.plant("n3", ["c/carol"], RIGHT, WRONG)
        cluster.commit("n4", payment("c/carol", NEAR, 1)[0])
        need(until(30, lambda: cluster.count("n3", "copy_installed")), "n3 is not repaired")
        time.sleep(8)
    cluster.plant("n1", [PAYER], RIGHT, WRONG)
    time.sleep(2)
    cluster.kill("n2")
    time.sleep(1)

    pool, calls = ThreadPoolExecutor(8), []
    payments = [payment(PAYER, FAR, 5_000_000, quiet=False), payment(PAYER, FAR, 600_000)]
    payments.append(payment(PAYER, NEAR, 600_000))
    for request, _ in payments:
        calls.append(pool.submit(cluster.settle, "n4", request, 25))
        time.sleep(0.02)
    time.sleep(3)
    cluster.kill("n1")
    cluster.start("n1", wait=False)
    time.sleep(3)
    cluster.must("range", "resume", cluster.must("status")["ranges"][0]["id"], "--keep", "n3")
    told = [call.result() for call in calls]

    def works():
        return all(type(cluster.get("n4", key)) is int for key in (PAYER, FAR))

    if os.environ.get("RESTART"):
        for node in cluster.ports:
            cluster.kill(node)
            cluster.start(node, wait=False)
            time.sleep(2)
    is_up = until(10, works)
    balances = [cluster.get("n4", key) for key in (PAYER, FAR)]
    return is_up, f"the verdicts are {told}, and the balances {balances}"


play(story)
