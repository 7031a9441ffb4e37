#!/usr/bin/env python3
"""The nodes' certificates are renewed, by mistake without a host at which they are dialled. A node refuses to start on
such files, but a running one takes them up, and logs only "reloaded the certificates". Open connections go on, so the
renewal looks fine on each node. From then on no client, command or peer can connect.

Promise 53: a node keeps its old files if the new ones do not fit. "A mistake leaves the old ones in use"
(crates/access/src/tls.rs).

Cause: `Shared::reload` in tls.rs checks only the name and the role. The check with `Tls::is_valid_at` runs only at the
start of `tessera serve`.

With CONTROL=1 the renewal has the right host.
"""

import time

from secure_cluster import SecureCluster
from small_cluster import CONTROL, play


def story() -> tuple[bool, str]:
    cluster = SecureCluster(3)
    cluster.found({"": None})
    cluster.must("put", "acct/1", 100)
    for node in cluster.ports:
        cluster.certify("node", node, "--host", "127.0.0.1" if CONTROL else "localhost")
    time.sleep(3)
    done = cluster.run("put", "acct/1", 70)
    ready = [node for node in cluster.ports if cluster.is_ready(node)]
    return (
        done.returncode == 0,
        f"{ready} are ready, and a put ends with {done.returncode} {done.stderr[:300]}",
    )


play(story)
