#!/usr/bin/env python3
"""Nodes that `range recover` has given up must not confirm payments beside the recovered range (promises 1 and 4).

Two of a range's machines freeze, and are given up. An account is emptied on the new range. They then thaw, cut off from
the other nodes but not from clients. They must neither answer reads with the old balance nor pay from it.

With CONTROL=1 the two are killed for good.
"""

import threading
import time

from faulty_cluster import FaultyCluster, add
from small_cluster import CONTROL, payment, play, puts, verdict
from watched_cluster import write

PAYER, PAYEE, LOST = "m/alice", "m/bob", ("n4", "n5")


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(5, "abc")
    cluster.found({"": None, "m": "n3 n4 n5"})
    cluster.must("backup", "start", "--to", cluster.archive)
    cluster.commit("n1", puts({PAYER: 100, PAYEE: 0}))
    cluster.must("backup", "now")
    for node in LOST:
        cluster.read(node, PAYER)
    (cluster.kill if CONTROL else cluster.freeze)(*LOST)
    cluster.reachable = ["n1", "n2", "n3"]
    cluster.recover(",".join(LOST))
    cluster.commit("n1", write(PAYER, [add(PAYER, -100)]))
    wrong, end = [], time.monotonic() + 8

    def ask(node: str, pays: bool) -> None:
        while time.monotonic() < end:
            if (
                pays
                and verdict(cluster.transact(node, payment(PAYER, PAYEE, 1, quiet=False)[0], 2))
                == "COMMITTED"
            ):
                wrong.append("payment")
            if not pays and type(balance := cluster.read(node, PAYER)) is int and balance:
                wrong.append("read")
            time.sleep(0.002)

    askers = [threading.Thread(target=ask, args=(node, pays)) for node in LOST for pays in (False, True)]
    for asker in askers:
        asker.start()
    cluster.cut("n4 n5", "n1 n2 n3")
    time.sleep(0.5)
    cluster.wake(*LOST)
    for asker in askers:
        asker.join()
    return (
        not wrong,
        f"the given-up nodes confirmed {wrong.count('payment')} payments, and read {wrong.count('read')} old balances",
    )


play(story)
