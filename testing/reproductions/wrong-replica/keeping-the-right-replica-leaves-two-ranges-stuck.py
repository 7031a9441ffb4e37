#!/usr/bin/env python3
"""n1 has a wrong balance with valid checksums, and n2 has copied it. n3 has the right row. The payer sends an overdraft to another range,
a second payment there, and a third within its own range. The range halts, and the operator keeps n3, as the manual says. All nodes are up.

What must happen: n1 and n2 take copies, and the payments get verdicts (docs/troubleshooting.md, "Replicas differ").

What the bug did: the payer's range stayed down, and the payee's key stayed in doubt.

The cause: n1 and n2 each know a fellow to be outvoted, so neither abstains (`is_tainted` in `on_ask`), and the payee's range never
believes n3 on the first payment. n3 therefore cannot apply the third, which n1 and n2 have applied, so it can give them no copy.

CONTROL=1 leaves out the third payment. RESTART=1 restarts every node afterwards.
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

    pool, calls = ThreadPoolExecutor(8), []
    payments = [payment(PAYER, FAR, 5_000_000, quiet=False), payment(PAYER, FAR, 600_000)]
    if not CONTROL:
        payments.append(payment(PAYER, NEAR, 600_000))
    for request, _ in payments:
        calls.append(pool.submit(cluster.settle, "n4", request, 20))
        time.sleep(0.02)
    need(until(10, lambda: cluster.disputes("n3")), "the replicas do not differ")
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
