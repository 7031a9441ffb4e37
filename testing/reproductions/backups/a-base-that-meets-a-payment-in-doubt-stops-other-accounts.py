#!/usr/bin/env python3
"""A healthy range is writing a base to the archive when the nodes of another range freeze. One payment between the two is left
in doubt. Two further accounts of the healthy range, which that payment does not use, go on paying each other.

What must happen: they commit as before. "Transactions never wait for the archive" (promise 90), and beside a stalled key the
others' "requests carry on" (promise 110).

Each chunk of a base is compared by a scan. If that waits for the write in doubt, every later write to its page waits too.

CONTROL=1 asks for no base.
"""

import os
import threading
import time

from small_cluster import CONTROL, Cluster, need, payment, play, puts, until, verdict

HEALTHY, LONG = ["n1", "n2", "n3"], 3
FAR, NEAR, PAYER, PAYEE = "z/bob", "b/alice", "b/carol", "b/dave"


def begin_base(cluster):
    """Returns when its first chunk has been read. The accounts are in a later one."""

    def pages():
        return sum(cluster.count(node, "page_compared") for node in HEALTHY)

    before = pages()
    threading.Thread(target=cluster.run, args=("backup", "now", "--base"), daemon=True).start()
    until(3, lambda: pages() > before, 0.02)


def story():
    cluster = Cluster(8)
    cluster.found({"": " ".join(HEALTHY), "z": "n4 n5 n6"}, system="n1 n2 n3 n7 n8")
    others = {f"a/{number}": os.urandom(1000) for number in range(400)}
    cluster.commit("n1", puts(others | dict.fromkeys([FAR, NEAR, PAYER, PAYEE], 1000)))
    cluster.must("backup", "start", "--to", cluster.archive)
    cluster.must("settings", "--copy-rate", "1MiB")
    if not CONTROL:
        begin_base(cluster)
    request, id = payment(FAR, NEAR, 1, quiet=False)
    request.id.home_key = NEAR.encode()
    cluster.leave_in_doubt(request, "n4", "n5", "n6")
    ends, last = [], time.monotonic() + 8
    while (began := time.monotonic()) < last:
        told = verdict(cluster.transact("n2", payment(PAYER, PAYEE, 1, quiet=False)[0]))
        ends.append((time.monotonic() - began, told))
        time.sleep(0.1)
    need(cluster.is_stuck("n2", id), "the payment is not in doubt")
    took, told = max(ends)
    return took < LONG, f"the slowest of {len(ends)} other payments took {took:.1f} s, and got {told}"


play(story)
