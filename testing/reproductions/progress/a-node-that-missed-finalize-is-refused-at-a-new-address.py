#!/usr/bin/env python3
"""n3 is down while the upgrade is finalized with `--without n3`. It comes back at another address, as a rescheduled pod does.

What must happen: at cluster version 8 a node can change its address by a restart (docs/operations.md). So n3 serves.

What happens: it exits at every start, since `Addresses::check` in crates/protocol/src/member/addresses.rs goes by the version in
its own old map. This is in docs/known-issues.md, with only a simulator's script. The remedy there needs the old address back.

A fix: ask a seed for the cluster's version before giving up. CONTROL=1 stops n3 only after the upgrade is finalized.
"""

import time

from small_cluster import CONTROL, Cluster, play, until


def story():
    cluster = Cluster(3, zones="abc")
    cluster.must("init", "--cluster-version", 9)
    if not CONTROL:
        cluster.stop("n3")
    cluster.must("upgrade", "finalize", *["--without", "n3"] * (not CONTROL))
    time.sleep(3)
    cluster.stop("n3")
    cluster.ports["n3"] += 30
    cluster.start("n3", wait=False)
    until(
        40,
        lambda: cluster.processes["n3"].poll() is not None or getattr(cluster.report("n3"), "serving", False),
    )
    if getattr(cluster.report("n3"), "serving", False):
        return True, "n3 serves at its new address"
    return False, f"n3 does not serve. Its exit code is {cluster.processes['n3'].poll()}: " + (
        cluster.folder / "n3.log"
    ).read_text().splitlines()[-1]


play(story)
