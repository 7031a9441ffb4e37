#!/usr/bin/env python3
"""n1 holds two ranges. The other two nodes of the second are down, so that one range has no majority. n1 is killed and started
again. It has missed nothing, and it commits writes to the first range, which also needs its vote.

What must happen: `/readyz` is 200 while the node takes requests and has caught up, and "neither health check fails because
other nodes are down" (docs/operations.md, Watch the cluster).

What happens: `/readyz` is 503 until one of the absent nodes returns. A load balancer that goes by it, as the manual says it
should, drops every node that restarts during one range's outage. `Member::report` in crates/protocol/src/member.rs makes
`serving` need `all_voters_vouched`, and a replica is vouched for only by a majority of its range.

A fix: do not count a replica that waits only for absent peers, as a learner and a halted replica already are not counted.
CONTROL=1 leaves out the restart.
"""

import time
import urllib.error
import urllib.request

from small_cluster import CONTROL, Cluster, play, puts, until


def story():
    cluster = Cluster(7)
    cluster.found({"": "n1 n2 n3", "z": "n1 n4 n5"}, system="n1 n2 n3 n6 n7")
    cluster.commit("n1", puts({"acct/alice": 1, "z/shop": 1}))
    time.sleep(2)
    cluster.kill("n4", "n5")
    if not CONTROL:
        cluster.kill("n1")
        cluster.start("n1", wait=False)
    time.sleep(5)
    cluster.kill("n3")
    cluster.commit("n1", puts({"acct/alice": 2}))

    def readiness():
        try:
            return urllib.request.urlopen(
                f"http://127.0.0.1:{cluster.ports['n1'] + 2}/readyz", timeout=15
            ).status, ""
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode().strip()

    ready = until(20, lambda: readiness()[0] == 200)
    cluster.commit("n1", puts({"acct/alice": 3}))
    return ready, f"n1 commits writes that need its vote, and its /readyz says {readiness()}"


play(story)
