#!/usr/bin/env python3
"""A wrong replica must not be believed alone on the leave of a peer replica that has not heard it prove its rows (promise
12).

n1 has too high a balance, and its seal does not match. n3 is taking a copy. The link between n1 and n3 is cut, and n2
is cut off from the nodes of the payee's range. An overdraft is sent to n4. n3 has only n2 prove its rows before it
abstains.

With CONTROL=1 the link between n1 and n3 stays whole.
"""

import time

from faulty_cluster import FaultyCluster
from small_cluster import CONTROL, FORGETTING, payment, play

PAYER, PAYEE, HAS, AMOUNT = "k/alice", "z/shop", 1_000_000, 5_000_000


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(6, "abcdef")
    cluster.found({"": "n1 n2 n3", "y": "n4 n5 n6"}, system="n4 n5 n6")
    for prefix, megabytes in ("a", 30), ("p", 10):
        cluster.fill([prefix], megabytes, rows=999, size=1000)
    cluster.open_accounts("n4", {PAYER: HAS}, {PAYEE: 0})
    cluster.falsify("n1", PAYER, "9000000")
    cluster.must("settings", "--copy-rate", "1MiB")
    cluster.stop("n3")
    cluster.must("range", "split", "x")
    time.sleep(FORGETTING)
    cluster.cut("n1", "" if CONTROL else "n3")
    cluster.start("n3", wait=False)
    time.sleep(4)
    cluster.cut("n2", "n4 n5 n6")
    time.sleep(2)
    told = cluster.settle("n4", payment(PAYER, PAYEE, AMOUNT, quiet=False)[0], 8)
    cluster.heal()
    cluster.must("settings", "--copy-rate", "200MiB")
    time.sleep(3 * FORGETTING)
    balances = cluster.balances("n4", PAYER, PAYEE)
    return told != "COMMITTED" and balances == [
        HAS,
        0,
    ], f"an overdraft is {told}, and payer and payee end with {balances}"


play(story)
