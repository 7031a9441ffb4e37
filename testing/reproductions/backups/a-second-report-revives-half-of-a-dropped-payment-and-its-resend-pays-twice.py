#!/usr/bin/env python3
"""A second report of `range recover` must not bring back half of a payment that the first has dropped (promise 13).

Under TLS, the site with the payer's three replicas is cut off in the middle of a payment. It has applied the debit, and
the payee's range has not heard how the payment ended. Two of the site's disks die. The operator disowns and removes the
second, the link comes back, and the command is run at once, while the survivor is in quarantine. It is then run again,
its report is accepted, and the client sends the payment again. The payer must be debited at most once.

With CONTROL=1 no node is disowned or removed.
"""

import time

from faulty_cluster import GuardedCluster, add, told
from small_cluster import CONTROL, need, play, puts, until
from tessera._wire import tessera_pb2 as pb
from watched_cluster import write

DELAY, PAYER, PAYEE = 0.1, "m/alice", "a/bob"


def payment(amount: int) -> pb.TransactRequest:
    return write(PAYEE, [add(PAYER, -amount, quiet=True), add(PAYEE, amount, quiet=True)])


def story() -> tuple[bool, str]:
    cluster = GuardedCluster(7, "abc", far="n1 n2 n3 n4 n5 n6 n7")
    cluster.found({"": "n1 n2 n3", "m": "n5 n6 n7"}, system="n1 n2 n3 n4 n5")
    cluster.must("backup", "start", "--to", cluster.archive)
    cluster.commit("n1", puts({PAYER: 1000, PAYEE: 0}))
    cluster.must("backup", "now")
    cluster.delay(DELAY)

    def tear(moment: float) -> tuple[pb.TransactRequest, int] | None:
        """The payment and the payer's balance before it, if the network has failed in the middle."""
        for _ in range(10):
            cluster.commit("n7", payment(0))
        time.sleep(1)
        before, request = cluster.read("n1", PAYER, 30), payment(100)
        call = cluster.send("n7", request, 2)
        time.sleep(moment * DELAY)
        cluster.cut("n5 n6 n7", "n1 n2 n3 n4")
        told(call)
        if type(cluster.read("n1", PAYEE)) is str and cluster.read("n5", PAYER) == before - 100:
            return request, before
        cluster.heal()
        time.sleep(3)
        return None

    torn = next(filter(None, map(tear, (2.5, 2.3, 2.7, 2.5, 2.1))), None)
    request, before = need(torn, "the network never fails in the middle of a payment")
    cluster.delay(0)
    cluster.kill("n6")
    for _ in range(20):
        cluster.transact("n7", write(PAYER, [add(f"{PAYER}/other", 1)]), 1)
        time.sleep(0.2)
    cluster.kill("n7")
    cluster.reachable = ["n1", "n2", "n3", "n4"]
    for step in [] if CONTROL else ["disown", "remove"]:
        cluster.must("node", step, "n7", "--force")
    cluster.heal()
    need(until(30, lambda: cluster.give_up("n6,n7"), 0.05), "there is no report")
    time.sleep(8)
    cluster.recover("n6,n7")
    resent = cluster.settle("n1", request, 15)
    debit = before - cluster.read("n1", PAYER, 30)
    return (
        debit <= 100,
        f"the resend of a payment of 100 is {resent or 'refused'}, and the payer is debited {debit}",
    )


play(story)
