#!/usr/bin/env python3
"""A replica that is cut off from its peer replicas must not let a wrong one pay an overdraft (promise 12).

n1 has too high a balance for the payer, and its seal does not match. A small debit is in doubt. An overdraft with quiet
adds passes it on n1 alone, while n2 and n3 rightly wait. Then n1 and n3 pause for seven seconds.

FAULT=link kills n3 and cuts n1 from n2 instead. FAULT=reboot kills n3 and reboots n2, which then waits for n3. With
CONTROL=1 only n3 pauses, no link is cut, or n2 restarts without a reboot.
"""

import os
import shutil
import time

from faulty_cluster import FaultyCluster, told, until_staged
from small_cluster import CONTROL, FORGETTING, need, payment, play

PAYER, PAYEE, FAR, HAS, AMOUNT = "a/alice", "m/bob", "z/shop", 1_000_000, 5_000_000
FAULT = os.environ.get("FAULT", "pause")


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(9)
    cluster.found({"": "n1 n2 n3", "m": "n4 n5 n6", "z": "n7 n8 n9"}, system="n1 n2 n4 n5 n6")
    cluster.open_accounts("n4", {PAYER: HAS}, {PAYEE: 0, FAR: 0})
    cluster.falsify("n1", PAYER, "9000000")
    small = payment(PAYER, FAR, 1)[0]
    cluster.leave_in_doubt(small, "n7", "n8", "n9")
    overdraft = payment(PAYER, PAYEE, AMOUNT)[0]
    call = cluster.send("n4", overdraft)
    time.sleep(0.3)
    need(not call.done(), "the overdraft does not wait for the small payment")
    if FAULT == "pause":
        cluster.freeze("n3", *[] if CONTROL else ["n1"])
    elif FAULT == "link":
        cluster.kill("n3")
        cluster.cut("n1", "" if CONTROL else "n2")
    else:
        cluster.kill("n2", "n3")
        if not CONTROL:
            shutil.rmtree(cluster.anchors("n2"))
        cluster.start("n2", wait=False)
    time.sleep(FORGETTING)
    credited = cluster.read("n4", PAYEE)
    cluster.heal()
    if FAULT != "pause":
        cluster.start("n3", wait=False)
    cluster.wake("n1", "n3", "n7", "n8", "n9")
    is_paid = (call.done() and told(call) == "COMMITTED") or cluster.settle("n4", overdraft) == "COMMITTED"
    told(cluster.doubtful)
    # It may have been refused, or have ended as unknown. A client then sends it again under its id.
    cluster.settle("n4", small)
    time.sleep(2 * FORGETTING)
    balances = cluster.balances("n4", PAYER, PAYEE, FAR)
    is_right = not is_paid and credited != AMOUNT and balances == [HAS - 1, 0, 1]
    return (
        is_right,
        f"an overdraft is {'' if is_paid else 'not '}confirmed, and its payee read {credited}. Payer, payee and shop end with {balances}",
    )


play(until_staged(story))
