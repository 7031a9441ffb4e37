#!/usr/bin/env python3
"""One node's certificate expires. Its peers cut it off and no client can connect, but /readyz still answers 200. So
a balancer keeps sending it clients, and a rolling restart that waits for every node to be ready stops a second node,
which leaves the ranges without a majority. That holds for probes that do not verify the certificate, as those of
Kubernetes do not. The manual's `curl --cacert` would fail.

Promise 47: /readyz is 200 while the node takes requests and has caught up. The other nodes are up; the fault is this
node's own, and it knows its expiry. Also 43, for the rolling restart.

Cause: `judge` in crates/server/src/health.rs never looks at `Tls::expires`.

With CONTROL=1 the certificate lasts a day.
"""

import time

from secure_cluster import SecureCluster
from small_cluster import CONTROL, need, play, until


def story() -> tuple[bool, str]:
    cluster = SecureCluster(3)
    cluster.found({"": None})
    cluster.kill("n1")
    cluster.certify("node", "n1", "--host", "127.0.0.1", "--valid-for", "1d" if CONTROL else "10s")
    cluster.start("n1")
    need(until(8, lambda: cluster.is_ready("n1")), "n1 does not get ready")
    for balance in range(25):
        cluster.must("put", "acct/1", balance)
        time.sleep(1)
    if not cluster.is_ready("n1"):
        return not CONTROL, "n1 says that it is not ready"
    cluster.stop("n2")
    done = cluster.run("put", "acct/1", 70)
    return done.returncode == 0, f"n1 was ready, so n2 was stopped, and a put ends with {done.returncode}"


play(story)
