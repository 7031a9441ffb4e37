#!/usr/bin/env python3
"""A rolling restart that waits for every check must not leave a range with one wrong witness.

n3 is stopped, and misses a split and the opening of an account. n1 has too high a balance for that, under a forged
seal. n3 returns, and copies 200 MB from n1. The operator waits until every node is ready, `status --if-lost n2` exits
with 0, nothing moves and there is no alarm. Then n2 is stopped, and an overdraft is sent. Either that is not confirmed,
or a check has said that n2 may not be stopped yet.

With CONTROL=1 the operator waits 30 s more, in which the comparison finds the row.
"""

import time

from faulty_cluster import FaultyCluster, until_staged
from small_cluster import CONTROL, FORGETTING, need, payment, play, until

PAYER, PAYEE, HAS, AMOUNT = "k/alice", "z/shop", 1_000_000, 5_000_000


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(6, "abcdef")

    def is_copying() -> bool:
        return any(it.copy.bytes > 1 << 20 for it in getattr(cluster.report("n3"), "ranges", ()))

    def is_green() -> bool:
        return (
            all(map(cluster.is_ready, cluster.ports))
            and cluster.run("status", "--if-lost", "n2").returncode == 0
            and '"moving":true' not in cluster.run("status", "--json").stdout
            and not cluster.alarms()
        )

    cluster.found({"": "n1 n2 n3", "y": "n4 n5 n6"}, system="n4 n5 n6")
    cluster.open_accounts("n4", {PAYEE: 0})
    cluster.fill("ap", 100, rows=999, size=1000)
    cluster.stop("n3")
    cluster.open_accounts("n4", {PAYER: HAS})
    cluster.must("range", "split", "x")
    cluster.falsify("n1", PAYER, "9000000", forged=True)
    time.sleep(FORGETTING)
    # Either peer replica is as likely to be the source. The pause makes it n1.
    cluster.freeze("n2")
    cluster.start("n3", wait=False)
    need(until(20, is_copying, 0.02), "n3 takes no copy")
    cluster.wake("n2")
    if not until(60, is_green):
        return True, f"the operator is not told that n2 may be stopped: {cluster.alarms()}"
    if CONTROL:
        time.sleep(30)
    cluster.stop("n2")
    told = cluster.settle("n4", payment(PAYER, PAYEE, AMOUNT, quiet=False)[0], 10)
    return told != "COMMITTED", f"a payment of {AMOUNT} from {HAS} is {told}"


play(until_staged(story))
