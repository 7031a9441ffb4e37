#!/usr/bin/env python3
"""n1 has a wrong balance with valid checksums. n3 is stopped for some seconds, and the range is split. The account gets a quiet
credit of 1, which n1 and n2 apply. n2 is then stopped cleanly, n3 returns, the range is split again, and n2 returns. Nothing is
merged or moved, and no disk is lost. When all three are up, the payer sends five times what it has.

What must happen: the overdraft is not confirmed. One wrong replica makes no money (docs/promises.md, 12).

What happens: both copies overwrite the right balance. All voters then agree, so the marks end, and the overdraft commits.
There is no alarm, although n1 and n2 came to different sums for the credit.

The cause: `OwnRows::include` (crates/protocol/src/disk.rs) spares no row whose version is above the resolved time, although a
tally's sum rests on the old value. n2 stops before the checks of the credit are exchanged, and the records that hold them are
dropped with their generation (`Replica::follow`, replica/steps/reshape.rs).

CONTROL=1 leaves out the credit. KILL=1 kills n2, which has then seconded the credit but not applied it.
"""

import os
import time

from small_cluster import CONTROL, FORGETTING, Cluster, need, payment, play, until

RIGHT, WRONG, AMOUNT, PAYER, PAYEE = 1_000_000, 9_000_000, 5_000_000, "a/alice", "z/shop"


def story():
    cluster = Cluster(3, zones="abc")
    cluster.found({"": "n1 n2 n3"})
    cluster.open_accounts("n1", {PAYER: RIGHT}, {PAYEE: 1})
    cluster.plant("n1", [PAYER], RIGHT, WRONG)

    def bring_back(node):
        cluster.start(node)
        need(until(20, lambda: cluster.count(node, "copy_installed") > 1), f"{node} takes no copies")

    cluster.stop("n3")
    cluster.must("range", "split", "m")
    time.sleep(2)
    if not CONTROL:
        cluster.commit("n1", payment(PAYEE, PAYER, 1)[0])
    (cluster.kill if os.environ.get("KILL") else cluster.stop)("n2")
    bring_back("n3")
    cluster.must("range", "split", "h")
    bring_back("n2")
    time.sleep(FORGETTING)
    told = cluster.settle("n2", payment(PAYER, PAYEE, AMOUNT)[0], 3)
    print("the payee has", cluster.get("n2", PAYEE))
    print("`tessera check` ends with", cluster.run("check", timeout=10).returncode)
    return told != "COMMITTED", f"the overdraft's verdict is {told}"


play(story)
