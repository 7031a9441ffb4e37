#!/usr/bin/env python3
"""n1 has a wrong balance with valid checksums, which nothing uses or writes. n3 is stopped for some seconds, and n2 is
stopped just before n3 starts again. During each absence the range is merged with a neighbour that nobody has written to
since the balance was. No disk is lost. When all three nodes are up again, the payer sends five times what it has.

What must happen: the overdraft is not confirmed. "A copy changes no value that its receiver had resolved"
(docs/internals, W10), and one wrong replica makes no money (docs/promises.md, 12).

What happens: both copies overwrite the right balance. All voters then agree, so the marks end, and the overdraft commits.

The cause: a replica has one `resolved` time for all its keys, and `inherit_resolved`
(crates/protocol/src/replica/secondhand.rs) takes the least of the two halves. An idle range's floors do not rise, so after a
merge nothing is spared that is younger than the last attempt of the colder half.

CONTROL=1 also writes to both neighbours, after the balance.
"""

import time

from small_cluster import CONTROL, FORGETTING, Cluster, need, payment, play, puts, until

RIGHT, WRONG, AMOUNT, PAYER, PAYEE = 1_000_000, 9_000_000, 5_000_000, "a/alice", "z/shop"


def story():
    cluster = Cluster(3, zones="abc")
    cluster.found(dict.fromkeys(["", *"bcz"], "n1 n2 n3"))
    cluster.commit("n1", puts({"b/cold": 1, "c/cold": 1}))
    time.sleep(FORGETTING)
    cluster.open_accounts("n1", {PAYER: RIGHT}, {PAYEE: 0})
    cluster.commit("n1", puts({f"{letter}/other": 1 for letter in ("abc" if CONTROL else "a")}))
    time.sleep(FORGETTING)
    cluster.plant("n1", [PAYER], RIGHT, WRONG)

    def merge():
        cluster.must("range", "merge", cluster.must("status")["ranges"][0]["id"])

    def bring_back(node):
        cluster.start(node)
        need(until(20, lambda: cluster.count(node, "copy_installed")), f"{node} takes no copy")

    cluster.stop("n3")
    merge()
    cluster.stop("n2")
    bring_back("n3")
    merge()
    bring_back("n2")
    time.sleep(FORGETTING)
    told = cluster.settle("n2", payment(PAYER, PAYEE, AMOUNT)[0], 3)
    print(
        "the payee has",
        cluster.get("n2", PAYEE),
        "and `tessera check` ends with",
        cluster.run("check", timeout=10).returncode,
    )
    return told != "COMMITTED", f"the overdraft's verdict is {told}"


play(story)
