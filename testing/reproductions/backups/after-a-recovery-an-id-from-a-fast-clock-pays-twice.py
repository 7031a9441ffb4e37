#!/usr/bin/env python3
"""After `range recover`, the resend of a confirmed payment must not pay again, even if its id came from a fast clock.

A client's clock is five minutes fast. One replica of the payer's range is restarting when the other two disks die, just
after the payment. The credit stands, and the debit and the outcome are gone. The client then sends the payment again
(promise 13).

With CONTROL=1 the client's clock is right.
"""

import time

from faulty_cluster import FaultyCluster, add, until_staged
from small_cluster import CONTROL, need, play, puts
from watched_cluster import write

PAYER, PAYEE, AHEAD_MS = "m/alice", "a/bob", 0 if CONTROL else 300_000


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(5, "abc")
    cluster.found({"": "n1 n2 n4", "m": "n3 n4 n5"})
    cluster.must("backup", "start", "--to", cluster.archive)
    cluster.commit("n1", puts({PAYER: 1000, PAYEE: 0}))
    cluster.must("backup", "now")
    cluster.kill("n3")
    time.sleep(1)
    # Just after a tick of the archive.
    time.sleep(1.3 - time.time() % 1)
    request = write(PAYER, [add(PAYER, -100), add(PAYEE, 100)])
    request.id.uuid = (int.from_bytes(request.id.uuid) + (AHEAD_MS << 80)).to_bytes(16)
    cluster.commit("n4", request)
    time.sleep(0.1)
    cluster.kill("n4", "n5")
    cluster.start("n3", wait=False)
    time.sleep(2)
    need(
        [it["id"] for it in cluster.recover("n4,n5")["torn"]] == [None],
        "the payment has not lost its outcome",
    )
    resent = cluster.settle("n1", request, 15)
    credited = cluster.read("n1", PAYEE, 10)
    need(type(credited) is int, "the payee cannot be read")
    return (
        credited <= 100,
        f"the resend of a payment of 100 is {resent or 'refused'}, and its payee has {credited}",
    )


play(until_staged(story))
