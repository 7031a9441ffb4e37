#!/usr/bin/env python3
"""Nodes that `range recover` has given up must not delete slices that count (promise 13).

Two of a range's three nodes are cut off from the cluster and its operator, but still run and reach the archive. The
operator takes them for lost, and runs the first command. They run for over two periods more, in which a node joins its
small objects and deletes them. The report must then be accepted, and an earlier time must export as it did.

With CONTROL=1 the two nodes die as they are cut off.
"""

import time

from faulty_cluster import FaultyCluster, add
from small_cluster import CONTROL, need, play, until
from watched_cluster import write

PERIOD, KEYS, LOST = 15, "abcdefgh", ("n4", "n5")


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(5, "abc")

    def has_paid_early_in_a_period() -> bool:
        cluster.commit("n1", write("a", [add("a", -7), *(add(key, 1) for key in KEYS[1:])]))
        return 3 < time.time() % PERIOD < 4

    cluster.found({"": "n1 n2 n3", "b": "n1 n2 n3"} | dict.fromkeys(KEYS[2:], "n3 n4 n5"))
    cluster.must("backup", "start", "--to", cluster.archive, "--tick", "50ms")
    until(2 * PERIOD, has_paid_early_in_a_period, 0.05)
    cut = cluster.must("backup", "now")["at"]
    before = need(cluster.export("--at", cut), "the export fails")
    cluster.cut("n4 n5", "n1 n2 n3")
    cluster.filter(*(f"tcp dport {cluster.ports[node]} reject with tcp reset;" for node in LOST))
    if CONTROL:
        cluster.kill(*LOST)
    report = need(cluster.give_up("n4,n5"), "there is no report")
    time.sleep(2.3 * PERIOD)
    cluster.kill(*LOST)
    is_accepted = cluster.accept(report)
    is_sound = not cluster.try_to("backup", "verify", "--from", cluster.archive).returncode
    after = cluster.export("--at", cut)
    words = f"accepted: {is_accepted}, verified: {is_sound}. An export had {before}, and has {after}"
    return is_accepted and is_sound and after == before, words


play(story)
