#!/usr/bin/env python3
"""Three nodes have taken some writes. An operator runs `tessera purge`, and just as n1 begins to renew its journal, its disk
becomes full, as if another program had filled it. Five seconds later there is room again.

What must happen: a full disk ends no node, and the node is ready again once there is room (docs/promises.md, 9). The purge may fail.

Cause: `Purge::renew_journal` (crates/node/src/purge.rs) makes a spare segment and calls `Journal::pad`. That collects the
segment's ENOSPC in `commit_at_least` (crates/wal/src/writer.rs), which leaves `failed` set, and the error goes only to the
purge's caller. The journal's own thread then gets "an earlier sync failed", in which `Error::is_lack_of_room`
(crates/node/src/error.rs) finds no lack of room, so the node exits with 74.
A fix: keep the first error in the journal and repeat it, or report a failed padding to the inbox as a fault.

CONTROL=1 fills the disk without a purge. CONTROL=2 purges without filling it. ALL=1 fills all three disks.
"""

import os
import subprocess
import time

from small_disks import Cluster, end, wait_for
from tessera import Client, Transaction

CONTROL = os.environ.get("CONTROL")

with Cluster() as cluster:
    cluster.found("--ranges", "1")
    victims = cluster.nodes if os.environ.get("ALL") else cluster.nodes[:1]
    client = Client(cluster.addresses)
    # The padding lasts longer or shorter, by how much of the journal's last segment is used.
    for rows in (70, 140, 36, 100, 50, 75, 135, 40)[: 2 if CONTROL else None]:
        for number in range(rows):
            client.transact(Transaction().put(f"acct/{number}/profile", os.urandom(250_000)), timeout=30)
        command = (
            ["true"]
            if CONTROL == "1"
            else cluster.command("purge", "--prefix", "acct/7/", "--timeout", "20s")
        )
        purge = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        any("rewriting" in line for line in purge.stderr)
        for node in victims * (CONTROL != "2"):
            node.fill()
        for _ in range(5):
            cluster.run("put", "greeting", "hello", timeout=1)
            time.sleep(0.8)
        for node in victims:
            node.make_room()
        print(f"after {rows} writes, the command exited with {purge.wait(60)}")
        wait_for(lambda: all(node.is_ready() or node.process.poll() is not None for node in victims), 30)
        if ended := [node for node in victims if node.process.poll() is not None]:
            print(ended[0].log().strip().splitlines()[-1])
            end(
                1,
                "BUG: "
                + ", ".join(f"{node.name} ended with code {node.process.returncode}" for node in ended),
            )
        if not all(node.is_ready() for node in victims):
            end(1, "BUG: a node is not ready although its disk has room")
    end(0, "every node outlasted its full disk")
