#!/usr/bin/env python3
"""In each of seven ranges, n1 has a wrong balance with valid checksums, which nothing has used. All replicas of those ranges are
up throughout. A transaction on other keys is in doubt for 50 s, since another range's nodes are frozen. Meanwhile an operator
raises the number of replicas to five. (One range would do. There are seven since a copy's source is drawn at random.)

What must happen: "While all replicas are up, a learner that has copied one which stays has it compared before voting"
(docs/internals, W3), so one wrong replica makes no money (docs/promises.md, promise 12). No wrong row gets a second vote.

What happens: a page cannot be compared while it has a key in doubt, and after 30 s the learner votes without that
(`vetting_patience` in `Vetting::next`, crates/protocol/src/replica/catch_up/vetting.rs). Two replicas then second each other.

A fix: do not give up while the comparison waits for an attempt, since the move cannot end before that attempt anyway.
CONTROL=1 has no transaction in doubt.
"""

import signal
import time

from small_cluster import CONTROL, Cluster, need, payment, play, until

RIGHT, WRONG, AMOUNT, PAYEE = 1_000_000, 9_000_000, 5_000_000, "z/shop"
PAYERS = [f"{letter}/alice" for letter in "abcdefg"]


def story():
    cluster = Cluster(8, zones="abcabcde")
    cluster.found(dict.fromkeys(["", *"bcdefg"], "n1 n2 n3") | {"z": "n4 n5 n6"}, system="n1 n2 n3 n7 n8")
    cluster.open_accounts("n1", dict.fromkeys(PAYERS, RIGHT), {PAYEE: 0})
    cluster.plant("n1", PAYERS, RIGHT, WRONG)
    time.sleep(2)
    if not CONTROL:
        request, id = payment("a/fees", "z/fees", 0)
        for payer in PAYERS[1:]:
            request.operations.add(add={"key": f"{payer[0]}/fees".encode(), "quiet": True})
        cluster.leave_in_doubt(request, "n4", "n5", "n6")
        need(cluster.is_stuck("n2", id), "the transaction is not in doubt")
    cluster.must("settings", "--replicas", 5, "--moves-per-node", 8)
    time.sleep(0 if CONTROL else 50)
    cluster.signal(signal.SIGCONT, "n4", "n5", "n6")
    grown = until(
        120,
        lambda: all(len(it["replicas"]) == 5 and not it["moving"] for it in cluster.must("status")["ranges"]),
        1,
    )
    need(grown, "not all ranges have five replicas")
    holders = [it["replicas"] for it in cluster.must("status")["ranges"]]
    wrong = {
        payer: [node for node in nodes if cluster.get(node, payer) == WRONG]
        for payer, nodes in zip(PAYERS, holders, strict=False)
    }
    spread = {payer: nodes for payer, nodes in wrong.items() if len(nodes) > 1}
    print(cluster.run("check").stdout, end="")
    cluster.kill("n2", "n3")
    told = [cluster.settle("n1", payment(payer, PAYEE, AMOUNT)[0], 5) for payer in spread]
    return (
        not spread,
        f"a wrong row has a second vote in {spread or 'no range'}. With two of five replicas down, overdrafts there are answered {told}",
    )


play(story)
