#!/usr/bin/env python3
"""One of three replicas has a wrong balance with valid checksums. A payment is answered rightly, but that replica records
the opposite verdict. An ordinary move then replaces that replica, before the others have outvoted it. All nodes work.

What must happen: an outcome is true and final (docs/promises.md, promise 4), and a wrong row gives wrong answers only until
it is found, which is within seconds of a transaction whose verdict it changes (the fault model).

What happens: long after the alarm and the repair, the new replica says that the committed payment was declined, and gives
the wrong balance. With STORY=overdraft it says that a declined overdraft has committed. This is the first entry of
docs/known-issues.md, which so far only one seed of the simulator showed.

The learner copies the leaver's rows and outcomes. It has no check of its own for the attempt, so `Dispute::minority` in
crates/protocol/src/dispute.rs does not outvote it, and `Vetting::next` in replica/catch_up/vetting.rs skips a copy that
is the leaver's. A fix: outvote every holder that cannot show the majority's check. CONTROL=1 leaves the move out.
"""

import os
import time

from small_cluster import CONTROL, FORGETTING, Cluster, need, payment, play

PAYER, PAYEE = "acct/alice", "acct/bob"
RIGHT, WRONG = sorted([1_000_000, 9_000_000], reverse=os.environ.get("STORY") != "overdraft")


def story():
    cluster = Cluster(4)
    cluster.found({"": "n1 n2 n3"})
    cluster.open_accounts("n2", {PAYER: RIGHT}, {PAYEE: 0})
    cluster.plant("n1", [PAYER], RIGHT, WRONG)
    time.sleep(FORGETTING)
    request, id = payment(PAYER, PAYEE, 5_000_000)
    told = need(cluster.settle("n2", request), "the payment gets no verdict")
    if not CONTROL:
        cluster.must("range", "move", 1, "--from", "n1", "--to", "n4")
    time.sleep(3 * FORGETTING)
    print(
        f"the payment was answered {told}, and the replicas have outvoted",
        {node for it in cluster.disputes("n2", "n3") for node in it.outvoted},
    )
    outcomes = {
        node: sorted({cluster.outcome(node, id, peek=True) for _ in range(10)}) for node in cluster.ports
    }
    balances = {node: (cluster.get(node, PAYER), cluster.get(node, PAYEE)) for node in cluster.ports}
    print("balances:", balances)
    print("`tessera check` ends with", cluster.run("check").returncode)
    false = {
        node: it
        for node, it in outcomes.items()
        if {"COMMITTED", "GUARD_FAILED", "NOT_SEEN"} & set(it) - {told}
    }
    return (
        not false,
        f"{3 * FORGETTING} s after a payment was answered {told}, its outcome is {false or 'the same at every node'}",
    )


play(story)
