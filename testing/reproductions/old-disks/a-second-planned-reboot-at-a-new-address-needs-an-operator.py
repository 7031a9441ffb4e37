#!/usr/bin/env python3
"""In a cluster of five, n3 is dead. n1 is stopped cleanly, and its machine is rebooted and gets a new address. Half a second
after its start it is stopped cleanly and rebooted again.

What must happen: "a planned reboot needs no operator" beside one dead node in a cluster of five (docs/troubleshooting.md).

What happens: the range of n1, n2 and n3 waits for `tessera node trust`. Peers follow a node to a new address only after a
second, so n1 has not used up its token when it is stopped. The stop neither waits for that nor leaves a new token
(crates/protocol/src/member/trust/clean_stop.rs, may_leave_token), and the old one does not prove a disk over two reboots.

CONTROL=1 keeps the address.
"""

import shutil
import tempfile
import time

from small_cluster import CONTROL, Cluster, need, play, puts, until


def story():
    cluster = Cluster(5, zones="abcde")
    cluster.found({"": "n1 n2 n3"})
    cluster.commit("n2", puts({"a": 1}))
    cluster.kill("n3")
    flags, boots = cluster.flags, [tempfile.mkdtemp(dir="/dev/shm") for _ in range(2)]
    cluster.ports["n1"] += 0 if CONTROL else 30
    for anchors in boots:
        need(cluster.stop("n1") == 0, "n1 does not stop cleanly")
        cluster.flags = [*flags, "--anchors", anchors]
        cluster.start("n1", wait=False)
        need(until(10, lambda: getattr(cluster.report("n1"), "life", 0), 0.01), "n1 does not start")
        time.sleep(0.5)
    commits = cluster.settle("n2", puts({"a": 2}), seconds=15) == "COMMITTED"
    status = cluster.run("status").stdout
    print(status)
    for anchors in boots:
        shutil.rmtree(anchors)
    need(commits or "node trust" in status, "the range waits for another reason")
    return commits, "the range commits" if commits else "the range waits for an operator"


play(story)
