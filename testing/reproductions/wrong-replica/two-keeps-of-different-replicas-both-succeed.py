#!/usr/bin/env python3
"""Of two keeps of different replicas, one must be refused or give way.

n1 has too high a balance under a forged seal, and n2 is down. An overdraft halts the range. The link between n1 and n3
fails. One `tessera range resume --keep` names n3, and a second names n1. Then the link works again, and n2 returns. The
range must go on, with the overdraft in both of its ranges or in neither.

With CONTROL=1 there is no second keep.
"""

import time

from faulty_cluster import FaultyCluster, until_staged
from small_cluster import CONTROL, FORGETTING, need, payment, play, until

PAYER, PAYEE, HAS, WRONG, AMOUNT = "a/alice", "m/bob", 1_000_000, 9_000_000, 5_000_000


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(6)
    cluster.found({"": "n1 n2 n3", "m": "n4 n5 n6"}, system="n4 n5 n6")
    halted = cluster.range_at(PAYER)["id"]
    cluster.open_accounts("n4", {PAYER: HAS}, {PAYEE: 0})
    cluster.falsify("n1", PAYER, str(WRONG), forged=True)
    cluster.stop("n2")
    overdraft = cluster.send("n4", payment(PAYER, PAYEE, AMOUNT, quiet=False)[0])
    need(until(10, lambda: cluster.disputes("n1") and cluster.disputes("n3")), "the replicas do not differ")
    time.sleep(3)
    cluster.cut("n1", "n3")
    for node in ["n3"] if CONTROL else ["n3", "n1"]:
        cluster.try_to("range", "resume", halted, "--keep", node, timeout=60)
    time.sleep(3)
    cluster.heal()
    time.sleep(FORGETTING)
    cluster.start("n2", wait=False)
    time.sleep(2 * FORGETTING)
    balances = cluster.balances("n4", PAYER, PAYEE)
    overdraft.cancel()
    return balances in (
        [HAS, 0],
        [WRONG - AMOUNT, AMOUNT],
    ), f"with all nodes up, payer and payee have {balances}"


play(until_staged(story))
