#!/usr/bin/env python3
"""n1 has a wrong balance with valid checksums, which nothing uses. Its range is split, and the two right replicas are moved to
n4 and n5 before anybody has written to it again. Later n5 is stopped for some seconds, and n4 is stopped just before n5 starts
again. During each absence the range is split. Nothing is merged, and no disk is lost. When all nodes are up again, the payer
sends five times what it has.

What must happen: the overdraft is not confirmed. A learner that copies its leaver "takes over that one's standing"
(docs/internals, W5), a copy changes no value that its receiver had resolved (W10), and one wrong replica makes no money
(docs/promises.md, 12).

What happens: both copies overwrite the right balance. All voters then agree, so the marks end, and the overdraft commits.

The cause: `note_resolved` (crates/protocol/src/replica/secondhand.rs) goes by the floors of the open generations, and a
generation without an attempt has none. A copy does not bring its source's `resolved`, so the heir's stays zero.

CONTROL=1 writes to the range once between the first split and the moves.
"""

import time

from small_cluster import CONTROL, FORGETTING, Cluster, need, payment, play, puts, until

RIGHT, WRONG, AMOUNT, PAYER, PAYEE = 1_000_000, 9_000_000, 5_000_000, "a/alice", "z/shop"


def story():
    cluster = Cluster(5, zones="abcbc")
    cluster.found({"": "n1 n2 n3"}, "n1 n2 n3")
    cluster.open_accounts("n1", {PAYER: RIGHT}, {PAYEE: 0})
    cluster.plant("n1", [PAYER], RIGHT, WRONG)
    cluster.must("range", "split", "t")
    if CONTROL:
        cluster.commit("n1", puts({"b/other": 1}))
        time.sleep(FORGETTING)
    for leaver, heir in ("n2", "n4"), ("n3", "n5"):
        first = cluster.must("status")["ranges"][0]["id"]
        cluster.must("range", "move", first, "--from", leaver, "--to", heir)

    def bring_back(node):
        cluster.start(node)
        need(until(20, lambda: cluster.count(node, "copy_installed") > 1), f"{node} takes no copies")

    cluster.stop("n5")
    cluster.must("range", "split", "m")
    cluster.stop("n4")
    bring_back("n5")
    cluster.must("range", "split", "h")
    bring_back("n4")
    time.sleep(FORGETTING)
    told = cluster.settle("n4", payment(PAYER, PAYEE, AMOUNT)[0], 3)
    print("the payee has", cluster.get("n2", PAYEE))
    print("`tessera check` ends with", cluster.run("check", timeout=10).returncode)
    return told != "COMMITTED", f"the overdraft's verdict is {told}"


play(story)
