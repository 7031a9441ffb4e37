#!/usr/bin/env python3
"""A replica that has failed a proof must not be believed alone, even by nodes that have not heard of that (promise 12).

n1 has too high a balance for the payer. An overdraft with quiet adds passes a debit in doubt on n1 alone, while n2 and
n3 rightly wait. n1 then loses its links to two of the payee's nodes, and a move has it fail a proof. Two seconds later
n1 and n3 are killed.

With CONTROL=1 no link is cut.
"""

import time

from faulty_cluster import FaultyCluster, until_staged
from small_cluster import CONTROL, FORGETTING, need, payment, play, until

PAYER, PAYEE, FAR, HAS, AMOUNT = "a/alice", "m/bob", "z/shop", 1_000_000, 5_000_000


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(9)
    cluster.found({"": "n1 n2 n3", "m": "n4 n5 n6", "z": "n7 n8 n9"}, system="n1 n2 n4 n5 n6")
    moved = cluster.range_at(PAYER)["id"]
    cluster.open_accounts("n4", {PAYER: HAS}, {PAYEE: 0, FAR: 0})
    cluster.falsify("n1", PAYER, "9000000")
    cluster.leave_in_doubt(payment(PAYER, FAR, 1)[0], "n7", "n8", "n9")
    call = cluster.send("n4", payment(PAYER, PAYEE, AMOUNT)[0])
    time.sleep(0.3)
    need(not call.done() and not cluster.doubtful.done(), "the overdraft does not wait for the small payment")
    if not CONTROL:
        cluster.cut("n1", "n4 n5")
    cluster.reachable = ["n2"]
    cluster.run("range", "move", moved, "--from", "n1", "--to", "n6", timeout=3)
    need(until(10, lambda: any(it.convicted for it in cluster.report("n1").ranges)), "n1 fails no proof")
    time.sleep(2)
    need(cluster.read("n4", PAYEE) != AMOUNT, "the payee is credited before n1 is alone")
    cluster.kill("n1", "n3")
    time.sleep(FORGETTING)
    credited = cluster.read("n4", PAYEE)
    return credited != AMOUNT, f"after n1 has failed a proof, the payee of an overdraft reads {credited}"


play(until_staged(story))
