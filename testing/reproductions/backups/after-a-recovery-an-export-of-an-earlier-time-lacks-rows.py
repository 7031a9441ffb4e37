#!/usr/bin/env python3
"""After a `range recover` that has lost an outcome, an export must still have the rows that were alive at its time.

A hold in a healthy range ends while another range is lost. It is still read a second after the loss, so the export of
that time must have it (promise 13).

With CONTROL=1 no payment is torn.
"""

import time

from faulty_cluster import FaultyCluster, add, until_staged
from small_cluster import CONTROL, need, play
from watched_cluster import write

PAYER, PAYEE, HOLD = "m/alice", "a/bob", "a/hold"


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(6, "abc")
    cluster.found({"": "n1 n2 n6", "m": "n3 n4 n5"}, flags=["--retention", "1m"])
    cluster.must("backup", "start", "--to", cluster.archive)
    hold = {"key": HOLD.encode(), "value": b"40", "expires_unix_ms": int(time.time() + 12) * 1000}
    cluster.commit("n1", write(HOLD, [{"timed_put": hold}]))
    cluster.must("backup", "now")
    cluster.cut("n4 n5", "n3")
    if not CONTROL:
        cluster.commit("n4", write(PAYER, [add(PAYER, -1), add(PAYEE, 1)]))
    cluster.kill("n4", "n5")
    cluster.heal()
    time.sleep(1)
    at = time.time_ns()
    need(cluster.read("n1", HOLD, 5) == 40, "the hold has gone already")
    time.sleep(13)
    need(cluster.recover("n4,n5")["refuses_older_ids"] or CONTROL, "no outcome was lost")
    rows = cluster.export("--at", at, "--prefix", "a/")
    need(rows is not None, "that time cannot be exported")
    return HOLD in rows, f"the hold was read just after that time, whose export has {rows}"


play(until_staged(story))
