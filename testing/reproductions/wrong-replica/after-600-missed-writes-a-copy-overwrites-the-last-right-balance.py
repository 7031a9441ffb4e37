#!/usr/bin/env python3
"""After a long absence, a copy overwrites the last right balance with one that was wrong when it was sealed.

n3 is away while an account is opened, and n1 has too high a balance for it under a forged seal. n2 is stopped, and n3
returns and copies n1. There are 600 credits to other keys, one to the account, and a split. n2 returns with the only
right row, and takes a copy. With all nodes up an overdraft is then confirmed, and nothing raises an alarm. This is a
limit of promise 12.

A source keeps the former values of only the first 512 writes that a straggler has missed.

With CONTROL=1 the 600 credits are left out, and the range halts.
"""

import time

from faulty_cluster import FaultyCluster, add
from small_cluster import CONTROL, FORGETTING, payment, play
from watched_cluster import write

PAYER, PAYEE, HAS, AMOUNT = "k/alice", "z/shop", 1_000_000, 5_000_000


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(6, "abcdef")
    cluster.found({"": "n1 n2 n3", "y": "n4 n5 n6"}, system="n4 n5 n6")
    cluster.stop("n3")
    cluster.open_accounts("n4", {PAYER: HAS}, {PAYEE: 0})
    cluster.must("range", "split", "x")
    cluster.falsify("n1", PAYER, "9000000", forged=True)
    time.sleep(FORGETTING)
    cluster.stop("n2")
    cluster.start("n3")
    cluster.await_copy("n3")
    time.sleep(FORGETTING)
    for batch in range(0 if CONTROL else 6):
        cluster.commit(
            "n4", write(f"c/{batch}/0", [add(f"c/{batch}/{n}", 1, quiet=True) for n in range(100)])
        )
    time.sleep(FORGETTING)
    cluster.settle("n4", write(PAYER, [add(PAYER, 1, quiet=True)]), 10)
    time.sleep(FORGETTING)
    cluster.run("range", "split", "w", timeout=20)
    time.sleep(FORGETTING)
    cluster.start("n2", wait=False)
    time.sleep(2 * FORGETTING)
    told = cluster.settle("n4", payment(PAYER, PAYEE, AMOUNT, quiet=False)[0], 10)
    return (
        told != "COMMITTED",
        f"a payment of {AMOUNT} from {HAS + 1} is {told}, with the alarms {cluster.alarms()}",
    )


play(story)
