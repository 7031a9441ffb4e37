#!/usr/bin/env python3
"""n1 has a wrong balance with valid checksums. n3 is stopped, and misses a split. n2 is killed for good. While n3 takes a slow copy
from n1, the account gets a quiet credit. When the copy has ended, the payer sends five times what it has.

What must happen: the overdraft is not confirmed, since n3 has the right row (docs/promises.md, 12).

What happens: the copy's tail overwrites that row, and the overdraft commits.

The cause: a copy brought preimages only at its start, and only its chunks were checked against them
(crates/protocol/src/own_rows.rs).

CONTROL=1 leaves out the credit.
"""

import os
import time

from small_cluster import CONTROL, Cluster, need, payment, play, puts, until

RIGHT, WRONG, AMOUNT, PAYER, NEAR = 1_000_000, 9_000_000, 5_000_000, "a/alice", "b/bob"


def story():
    cluster = Cluster(3, zones="abc")
    cluster.found({"": "n1 n2 n3"})
    cluster.open_accounts("n1", {PAYER: RIGHT}, {NEAR: 1})
    cluster.plant("n1", [PAYER], RIGHT, WRONG)
    for number in range(40):
        cluster.commit("n1", puts({f"c/{number}": os.urandom(100_000)}))
    cluster.must("settings", "--copy-rate", "512KiB")

    def copying():
        replicas = getattr(cluster.report("n3"), "ranges", [])
        return any(replica.copy.bytes > 600_000 for replica in replicas)

    cluster.stop("n3")
    cluster.must("range", "split", "m")
    time.sleep(2)
    cluster.kill("n2")
    cluster.start("n3")
    need(until(30, copying), "n3 takes no copy")
    if not CONTROL:
        cluster.commit("n1", payment(NEAR, PAYER, 1)[0])
    need(copying(), "the copy has ended before the credit")
    need(until(60, lambda: not copying()), "the copy does not end")
    time.sleep(2)
    told = cluster.settle("n1", payment(PAYER, NEAR, AMOUNT)[0], 3)
    return told != "COMMITTED", f"the overdraft's verdict is {told}"


play(story)
