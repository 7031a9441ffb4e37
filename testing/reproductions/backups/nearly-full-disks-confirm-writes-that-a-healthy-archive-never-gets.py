#!/usr/bin/env python3
"""Three disks fill slowly under a backup whose archive works all the time. Once writes are refused, the operator gives the nodes more
room, one at a time. No node is lost, and the archive is never away or behind.

What must happen: "Nodes ship their writes every second" (promise 73), and the feed has each transaction (71). Promise 72 lets a node drop
its oldest unshipped writes for room "when the archive is away" (docs/backup.md), but here there is only one tick's worth of them.

What happens: well before any write is refused, all nodes stop logging, and go on confirming writes. None of those is ever shipped, so a disaster
now loses them all, and the feed has a lasting gap. No node logs it, and `tessera status` shows only a growing lag for the archive.
In one run that was the last 132 of 887 rows. In others the room is short only for a moment, and new bases follow the gap.

Cause: `limit_changelog` (crates/store/src/headroom.rs) leaves the log no room below 1.5 reserves, while writes are refused only below one.
`Changelog::write_to` then silently drops every frame, marks and all. A fix: let the log keep a few ticks within the reserve.

It imports small_cluster.py of the record's scripts. CONTROL=1 makes the same writes on larger disks.
"""

import os
import time

from small_cluster import CONTROL, Cluster, need, play, puts, verdict


def story() -> tuple[bool, str]:
    cluster = Cluster(3, flags=["--disk-quota", "1GiB" if CONTROL else "256MiB"], zones="abc")
    cluster.found({"": "n1 n2 n3"})
    cluster.must("backup", "start", "--to", cluster.archive, "--tick", "100ms")
    confirmed = 0
    while confirmed < 950:
        if verdict(cluster.transact("n1", puts({f"row/{confirmed:04}": os.urandom(250_000)}))) != "COMMITTED":
            break
        confirmed += 1
        time.sleep(0.02)
    need(confirmed > 500, f"only {confirmed} writes were taken")
    time.sleep(5)
    exported = cluster.run("export", "--from", cluster.archive).stdout.count('{"key"')
    cluster.flags[-1] = "1GiB"
    for node in cluster.ports:
        cluster.stop(node)
        cluster.start(node)
    time.sleep(5)
    verified = cluster.run("backup", "verify", "--from", cluster.archive)
    print(verified.stdout, end="")
    words = f"the archive had {exported} of {confirmed} confirmed rows, and with room again `verify` ends with {verified.returncode}"
    return exported >= confirmed and verified.returncode == 0, words


play(story)
