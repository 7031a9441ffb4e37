#!/usr/bin/env python3
"""A late replica must not believe a wrong one that a confirmed credit has failed (promises 1 and 12).

One bit of the payee's balance is flipped on n1, so that it is no integer. A payment to that account waits briefly
behind an earlier one of its payer. n2 has evaluated it, and is then killed. The payment is confirmed, and n3 pauses
just after it has applied it. n2 returns before n3 does.

With CONTROL=1, n3 keeps running. FORGED=1 forges the wrong row's seal.
"""

import os
import time

from faulty_cluster import FaultyCluster, told, until_staged
from small_cluster import CONTROL, FORGETTING, need, payment, play

PAYER, PAYEE, FAR, HAS, AMOUNT = "a/alice", "m/bob", "z/shop", 1_000_000, 500_000


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(9)
    cluster.found({"": "n4 n5 n6", "m": "n1 n2 n3", "z": "n7 n8 n9"}, system="n2 n3 n4 n5 n6")
    cluster.open_accounts("n4", {PAYEE: HAS}, {PAYER: HAS, FAR: 0})
    cluster.falsify("n1", PAYEE, "q000000", forged=os.environ.get("FORGED") == "1")
    cluster.leave_in_doubt(payment(PAYER, FAR, 1, quiet=False)[0], "n7", "n8", "n9")
    call = cluster.send("n4", payment(PAYER, PAYEE, AMOUNT, quiet=False)[0])
    time.sleep(0.1)
    need(not call.done(), "the payment does not wait for the earlier one")
    cluster.kill("n2")
    cluster.wake("n7", "n8", "n9")
    need(told(cluster.doubtful) == told(call) == "COMMITTED", "the payments do not commit")
    time.sleep(0.05)
    if not CONTROL:
        cluster.freeze("n3")
    time.sleep(FORGETTING)
    cluster.start("n2", wait=False)
    time.sleep(FORGETTING)
    meanwhile = cluster.read("n4", PAYEE)
    cluster.wake("n3")
    time.sleep(2 * FORGETTING)
    balances = cluster.balances("n4", PAYER, PAYEE, FAR)
    is_right = meanwhile != HAS and balances == [HAS - AMOUNT - 1, HAS + AMOUNT, 1]
    return (
        is_right,
        f"after {AMOUNT} were confirmed the payee read {meanwhile}. Payer, payee and shop end with {balances}",
    )


play(until_staged(story))
