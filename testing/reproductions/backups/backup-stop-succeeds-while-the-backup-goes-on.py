#!/usr/bin/env python3
"""A node is down while a backup is started, and comes back cut off from its peers. It is the first of the addresses
that the operator gives to `tessera backup stop`. The other three nodes work. It needs `nft` and `setpriv`.

What must happen: exit code 0 is done (promise 36), so the backup has stopped or the command fails.

What happens: it prints "The cluster has no archive." and exits with 0, and the nodes go on sending every write to the archive.
`backup now` says the same, and exits with 4.

Cause: `control::stop` (crates/tessera/src/backup/control.rs) decides that there is nothing to do by the map of the first node to answer.

It imports small_cluster.py of the record's scripts. CONTROL=1 does not cut the node off.
"""

import os
import subprocess
import time

from small_cluster import CONTROL, Cluster, need, play, puts, until

GROUP = 4242


def story() -> tuple[bool, str]:
    cluster = Cluster(4)
    cluster.found({"": "n2 n3 n4"}, system="n2 n3 n4")
    cluster.kill("n1")
    cluster.must("backup", "start", "--to", cluster.archive, "--without", "n1")
    own, *others = (str(port + 1) for port in cluster.ports.values())
    rules = [f"tcp dport {own} drop", f"meta skgid {GROUP} tcp dport {{ {', '.join(others)} }} drop"] * (
        not CONTROL
    )
    chain = "add table cut; add chain cut out { type filter hook output priority 0; }"
    subprocess.run(["nft", "; add rule cut out ".join([chain, *rules])], check=True)
    try:
        os.setegid(GROUP)
        cluster.start("n1", wait=False)
        os.setegid(os.getgid())
        need(until(10, lambda: type(cluster.report("n1")) is not str), "n1 does not answer")
        time.sleep(2)
        stopped = cluster.run("backup", "stop")
        time.sleep(2)
        cluster.commit("n2", puts({"later": 1}))
        time.sleep(3)
    finally:
        subprocess.run(["nft", "delete table cut"], check=True)
    rows = cluster.run("export", "--from", cluster.archive).stdout.count('{"key"')
    words = f"`backup stop` ends with {stopped.returncode} ({stopped.stdout.strip()}), and {rows} later write reached the archive"
    return stopped.returncode != 0 or rows == 0, words


play(story)
