#!/usr/bin/env python3
"""`range recover` must not complete an overdraft on the word of one wrong replica (promise 12).

n1 has too high a balance for the payer, whose range stays whole throughout. A small debit is in doubt. An overdraft
with quiet adds passes it on n1 alone, while n2 and n3 rightly wait. The ranges of both payees then lose two disks each,
and the operator recovers them.

With CONTROL=1 no row is wrong.
"""

import time

from faulty_cluster import FaultyCluster, until_staged
from small_cluster import CONTROL, FORGETTING, need, payment, play

PAYER, PAYEE, FAR, HAS, AMOUNT = "a/alice", "m/bob", "z/shop", 1_000_000, 5_000_000


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(9)
    cluster.found({"": "n1 n2 n3", "m": "n4 n5 n6", "z": "n7 n8 n9"}, system="n1 n2 n3 n6 n9")
    cluster.open_accounts("n6", {PAYER: HAS}, {PAYEE: 0, FAR: 0})
    cluster.must("backup", "start", "--to", cluster.archive)
    cluster.must("backup", "now", "--base")
    if not CONTROL:
        cluster.falsify("n1", PAYER, "9000000")
    cluster.leave_in_doubt(payment(PAYER, FAR, 1)[0], "n7", "n8", "n9")
    call = cluster.send("n6", payment(PAYER, PAYEE, AMOUNT)[0])
    time.sleep(0.3)
    need(not call.done() and not cluster.doubtful.done(), "the overdraft does not wait for the small payment")
    cluster.kill("n4", "n5", "n7", "n8")
    cluster.wake("n9")
    time.sleep(FORGETTING)
    need(not cluster.disputes("n1", "n2", "n3"), "the wrong row is found before the recovery")
    if not (report := cluster.give_up("n4,n5,n7,n8")):
        return True, "the recovery is refused"
    cluster.accept(report)
    time.sleep(FORGETTING)
    balances = cluster.balances("n6", PAYER, PAYEE)
    return balances[1] != AMOUNT, f"after the recovery of an overdraft, payer and payee have {balances}"


play(until_staged(story))
