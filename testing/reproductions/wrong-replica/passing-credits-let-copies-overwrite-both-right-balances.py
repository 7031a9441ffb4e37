#!/usr/bin/env python3
"""n1 has a wrong balance with valid checksums. n3 is stopped, and misses a split. The account gets two quiet credits, of which the
second passes the first, since a replica of the first one's other range pauses for a moment. n2 is stopped cleanly just after both
are confirmed. n3 returns, the range is split again, and n2 returns. When all are up, the payer sends five times what it has.

What must happen: the overdraft is not confirmed. One wrong replica makes no money (docs/promises.md, 12).

What happens: both copies overwrite the right balance. The overdraft commits, there is no alarm, and `tessera check` passes.

The cause: `note_met_row` (crates/protocol/src/replica/executor/write_notes.rs) notes no preimage for a tally that passes, nor for
the one that was passed. So nothing contradicts n3's old row, and n2's note of disorder keeps it from sparing its own.

CONTROL=1 pauses nobody, so the credits are applied in turn. KILL=1 kills n2. WAIT=SECONDS puts off its end.
"""

import os
import signal
import time

from small_cluster import CONTROL, FORGETTING, Cluster, need, payment, pb, play, until, verdict

RIGHT, WRONG, AMOUNT, PAYER, NEAR, FAR = 1_000_000, 9_000_000, 5_000_000, "a/alice", "b/bob", "z/shop"


def story():
    cluster = Cluster(5, zones="abcde")
    cluster.found({"": "n1 n2 n3", "y": "n3 n4 n5"})
    cluster.open_accounts("n1", {PAYER: RIGHT}, {NEAR: 1, FAR: 1})
    cluster.plant("n1", [PAYER], RIGHT, WRONG)

    def bring_back(node):
        cluster.start(node)
        need(until(20, lambda: cluster.count(node, "copy_installed") > 1), f"{node} takes no copies")

    cluster.stop("n3")
    cluster.must("range", "split", "m")
    time.sleep(2)
    if not CONTROL:
        cluster.signal(signal.SIGSTOP, "n5")
    slow = cluster.begin("n1", "Store/Transact", payment(FAR, PAYER, 1)[0], pb.TransactResponse, 10)
    time.sleep(0.02)
    cluster.commit("n1", payment(NEAR, PAYER, 1)[0])
    need(CONTROL or not slow.done(), "the second credit does not pass the first")
    cluster.signal(signal.SIGCONT, "n5")
    need(verdict(slow.result()) == "COMMITTED", "the first credit does not commit")
    time.sleep(float(os.environ.get("WAIT", 0)))
    (cluster.kill if os.environ.get("KILL") else cluster.stop)("n2")
    bring_back("n3")
    cluster.must("range", "split", "h")
    bring_back("n2")
    time.sleep(FORGETTING)
    told = cluster.settle("n2", payment(PAYER, FAR, AMOUNT)[0], 3)
    print("the payee has", cluster.get("n2", FAR))
    print("`tessera check` ends with", cluster.run("check", timeout=10).returncode)
    print(cluster.run("status").stdout.count("ALARM"), "alarms")
    return told != "COMMITTED", f"the overdraft's verdict is {told}"


play(story)
