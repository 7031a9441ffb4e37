#!/usr/bin/env python3
"""n1 has a wrong balance with valid checksums, and n2 has copied it. n3 has the right row, is stopped, and misses a split. During its
slow copy it is paused for about 4 s, and the account gets one quiet credit, which is the only write that n3 misses. When the copy has
ended, the payer sends five times what it has.

What must happen: the overdraft is not confirmed, since n3 has the right row (docs/promises.md, 12).

What happens: the copy's tail overwrites that row, and the overdraft commits with no alarm.

The cause: n1 and n2 are a quorum, and forget the credit while n3 is silent. The seal checked only the remembered writes
(crates/protocol/src/own_rows.rs), and the end of a copy brought no preimages of forgotten ones (crates/protocol/src/preimages.rs).

CONTROL=1 leaves out the credit, and PAUSE=0 the pause.
"""

import os
import signal
import time

from small_cluster import CONTROL, Cluster, need, payment, play, puts, until

RIGHT, WRONG, AMOUNT, PAYER, NEAR = 1_000_000, 9_000_000, 5_000_000, "a/alice", "b/bob"
PAUSE = os.environ.get("PAUSE") != "0"


def story():
    cluster = Cluster(3, zones="abc")
    cluster.found({"": "n1 n2 n3"})
    for number in range(70):
        cluster.commit("n1", puts({f"c/{number}": os.urandom(100_000)}))
    cluster.stop("n2")
    cluster.open_accounts("n1", {PAYER: RIGHT}, {NEAR: 1})
    cluster.must("range", "split", "x")
    time.sleep(2)
    cluster.plant("n1", [PAYER], RIGHT, WRONG)
    time.sleep(2)
    cluster.stop("n3")
    cluster.start("n2", wait=False)
    need(until(40, lambda: cluster.count("n2", "copy_installed")), "n2 takes no copy")
    time.sleep(3)
    cluster.must("settings", "--copy-rate", "512KiB")
    cluster.must("range", "split", "m")
    time.sleep(2)

    def copying():
        replicas = getattr(cluster.report("n3"), "ranges", [])
        return any(replica.copy.bytes > 600_000 for replica in replicas)

    cluster.start("n3")
    need(until(30, copying), "n3 takes no copy")
    if PAUSE:
        cluster.signal(signal.SIGSTOP, "n3")
    if not CONTROL:
        cluster.commit("n1", payment(NEAR, PAYER, 1)[0])
    if PAUSE:
        need(until(10, lambda: cluster.report("n1").ranges[0].records == 0), "n1 does not forget")
        time.sleep(0.5)
        cluster.signal(signal.SIGCONT, "n3")
    need(copying(), "the copy has ended before the credit")
    need(until(60, lambda: not copying()), "the copy does not end")
    time.sleep(2)
    told = cluster.settle("n1", payment(PAYER, NEAR, AMOUNT)[0], 3)
    disputes = len(cluster.disputes("n1", "n2", "n3"))
    return told != "COMMITTED", f"the overdraft's verdict is {told}, and {disputes} disputes are reported"


play(story)
