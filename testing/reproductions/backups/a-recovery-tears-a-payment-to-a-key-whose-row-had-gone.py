#!/usr/bin/env python3
"""`range recover` must complete a confirmed payment that adds to a key whose row had gone (promise 15).

The payee's key once had a row with a lifetime. The range's survivor has the request and has not applied it when the
other two disks die. The recovery runs it again on the archive's rows, among which the one that has gone must count as
absent.

With CONTROL=1 the key never has a row.
"""

import time

from faulty_cluster import FaultyCluster, add, until_staged
from small_cluster import CONTROL, need, play, puts, until
from watched_cluster import write

PAYER, PAYEE = "a/alice", "m/bob"


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(5, "abc")
    cluster.found({"": "n1 n2 n4", "m": "n3 n4 n5"}, flags=["--retention", "60s"])
    cluster.must("backup", "start", "--to", cluster.archive, "--tick", "5s")
    cluster.commit("n1", puts({PAYER: 1000}))
    if not CONTROL:
        cluster.commit(
            "n1", write(PAYER, [{"timed_put": {"key": PAYEE.encode(), "value": b"7", "keep_for_ms": 1}}])
        )
    need(until(20, lambda: cluster.read("n1", PAYEE) is None), "the row does not go")
    cluster.must("backup", "now")
    time.sleep(5.5 - time.time() % 5)
    cluster.cut("n3", "n4 n5")
    request = write(PAYER, [add(PAYER, -100), add(PAYEE, 100)])
    request.guards.add(key=PAYEE.encode(), exists=False)
    cluster.commit("n1", request)
    time.sleep(0.1)
    cluster.kill("n4", "n5")
    report = cluster.recover("n4,n5")
    torn, completed = report["torn"], report["completed"]
    need(torn or completed, "the survivor had applied the payment")
    words = f"{len(torn)} torn and {len(completed)} completed. Payer and payee have {cluster.balances('n1', PAYER, PAYEE)}"
    return not torn and completed[0]["failed_guard"] is None, words


play(until_staged(story))
