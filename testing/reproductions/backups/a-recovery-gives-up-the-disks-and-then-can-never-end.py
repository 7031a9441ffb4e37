#!/usr/bin/env python3
"""`range recover` must not give the disks up if a gap in the archive's other keys will keep it from ending.

A backup was stopped in good order, and later two of a range's three nodes go down. The operator starts the backup again
at the same URL, and runs the command. Either it recovers the range, or the range serves again once its disks are back.

With CONTROL=1 the backup is never stopped.
"""

import time

from faulty_cluster import FaultyCluster, add
from small_cluster import CONTROL, need, play, until, verdict
from watched_cluster import write

PAYER, PAYEE = "a/alice", "m/bob"


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(5, "abc")

    def pays() -> bool:
        return (
            verdict(cluster.transact("n1", write(PAYER, [add(PAYER, -1), add(PAYEE, 1)]), 3)) == "COMMITTED"
        )

    cluster.found({"": "n1 n2 n3", "m": "n3 n4 n5"})
    cluster.must("backup", "start", "--to", cluster.archive)
    need(pays(), "no payment commits")
    if not CONTROL:
        cluster.must("backup", "stop")
    time.sleep(3)
    pays()
    time.sleep(3)
    cluster.kill("n4", "n5")
    if not CONTROL:
        need(not cluster.give_up("n4,n5"), "a cluster without an archive is not refused")
        cluster.try_to(
            "backup", "start", "--to", cluster.archive, "--without", "n4", "--without", "n5", timeout=15
        )
    report = cluster.give_up("n4,n5") or cluster.give_up("n4,n5")
    if report and cluster.accept(report) and until(20, pays):
        return True, "the range is recovered"
    cluster.start("n4", "n5", wait=False)
    serves = until(30, pays)
    return (
        serves,
        f"the recovery fails, and with its disks back the range {'serves' if serves else 'stays closed'}",
    )


play(story)
