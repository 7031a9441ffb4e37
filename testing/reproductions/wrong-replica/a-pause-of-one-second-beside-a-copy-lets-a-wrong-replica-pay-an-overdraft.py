#!/usr/bin/env python3
"""A wrong replica must not pay an overdraft while one peer replica takes a copy and the other pauses (promise 12).

n1 has too high a balance for the payer, and its seal does not match. n3 has missed a split, and is taking a copy, which
a low copy rate draws out as a wide range would. n2 pauses for one second, in which an overdraft is sent.

With CONTROL=1 there is no pause.
"""

import time

from faulty_cluster import FaultyCluster, told
from small_cluster import CONTROL, FORGETTING, payment, play

PAYER, PAYEE, HAS, AMOUNT = "k/alice", "z/shop", 1_000_000, 5_000_000


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(6, "abcdef")
    cluster.found({"": "n1 n2 n3", "y": "n4 n5 n6"}, system="n4 n5 n6")
    cluster.fill("a", 30, rows=999, size=1000)
    cluster.fill("p", 10, rows=999, size=1000)
    cluster.open_accounts("n4", {PAYER: HAS}, {PAYEE: 0})
    cluster.falsify("n1", PAYER, "9000000")
    cluster.must("settings", "--copy-rate", "2MiB")
    cluster.stop("n3")
    cluster.must("range", "split", "x")
    time.sleep(FORGETTING)
    cluster.start("n3", wait=False)
    time.sleep(3)
    if not CONTROL:
        cluster.freeze("n2")
    call = cluster.send("n4", payment(PAYER, PAYEE, AMOUNT, quiet=False)[0], 30)
    time.sleep(1)
    cluster.wake("n2")
    answer = told(call)
    cluster.must("settings", "--copy-rate", "200MiB")
    time.sleep(3 * FORGETTING)
    balances = cluster.balances("n4", PAYER, PAYEE)
    is_right = answer != "COMMITTED" and balances == [HAS, 0]
    return is_right, f"a payment of {AMOUNT} from {HAS} is {answer}. Payer and payee end with {balances}"


play(story)
