#!/usr/bin/env python3
"""n3 is down while an account is opened, and misses a split. n1 gets a wrong balance with valid checksums. The account takes a quiet
credit, and n2 is killed. n3 returns and copies n1. Long after the credit is forgotten, the range to the left takes 600 writes, and
the two ranges are merged. n2 returns, with the only right row. The payer then sends five times what it has.

What must happen: the overdraft is not confirmed. One wrong replica makes no money (docs/promises.md, 12).

What happens: the copy overwrites the right balance. The overdraft commits, there is no alarm, and `tessera check` passes.

The cause: `Preimages::inherit` (crates/protocol/src/preimages.rs) keeps 512 missed preimages for both ranges together, and
those of the left one come first.

CONTROL=1 leaves out the 600 writes. SPLIT=1 splits the account's range in place of the merge, which is right too.
"""

import os
import time

from small_cluster import CONTROL, FORGETTING, Cluster, need, payment, play, puts, until

RIGHT, WRONG, AMOUNT, PAYER, PAYEE = 1_000_000, 9_000_000, 5_000_000, "n/alice", "z/shop"


def story():
    cluster = Cluster(3, zones="abc")
    cluster.found({"": "n1 n2 n3", "m": "n1 n2 n3"})

    def bring_back(node):
        cluster.start(node)
        need(until(20, lambda: cluster.count(node, "copy_installed") >= 1), f"{node} takes no copies")

    cluster.kill("n3")
    cluster.open_accounts("n1", {PAYER: RIGHT}, {PAYEE: 1})
    cluster.plant("n1", [PAYER], RIGHT, WRONG)
    cluster.must("range", "split", "y")
    time.sleep(2)
    cluster.commit("n1", payment(PAYEE, PAYER, 1)[0])
    cluster.kill("n2")
    bring_back("n3")
    time.sleep(FORGETTING)
    for batch in range(0 if CONTROL else 6):
        request = puts({"a/batch": batch})
        for number in range(100):
            request.operations.add(add={"key": b"a/%d/%d" % (batch, number), "delta": 1})
        cluster.commit("n1", request)
    time.sleep(FORGETTING)
    cluster.must("range", *(("split", "p") if os.environ.get("SPLIT") else ("merge", 1)))
    bring_back("n2")
    time.sleep(FORGETTING)
    told = cluster.settle("n2", payment(PAYER, PAYEE, AMOUNT)[0], 3)
    print("the payee has", cluster.get("n2", PAYEE))
    print("`tessera check` ends with", cluster.run("check", timeout=10).returncode)
    print(cluster.run("status").stdout.count("ALARM"), "alarms")
    return told != "COMMITTED", f"the overdraft's verdict is {told}"


play(story)
