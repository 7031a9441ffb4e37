#!/usr/bin/env python3
"""In a cluster of five, the one link between n1 and n5 is broken. n5 runs and commits, and three peers hear it. Somebody starts
an old copy of n5's folder on another machine, as in a drill of restores.

What must happen: "A copy therefore cannot displace a running node" (docs/internals), and a snapshot costs only that disk
(docs/promises.md, P8). So the copy is refused, and n5 runs on.

What happens: n1 finds the copy old, so that sets its disk aside and applies as an empty n5. n1 last heard n5 at the copy's
address, and so moves n5 there in the map without asking anyone (crates/protocol/src/member/applications.rs, overdue_correction).
The empty node then replaces the running one, which sets its sound disk aside and exits with 77.

The copy's machine reaches only n1 for its first seconds. CONTROL=1 leaves the link between n1 and n5 whole.
"""

import shutil
import subprocess
import time

from machines import CONTROL, Cluster, Node, end, new_id, put, shell


def shut_out(node, *others):
    rules = "".join(f"ip saddr {other.host} drop;" for other in others)
    chain = f"chain in {{ type filter hook input priority 0; {rules} }};"
    shell(f"{node.inside} nft 'flush ruleset; table ip cut {{ {chain} }}'")


with Cluster("abcde", flags=["--small"]) as cluster:
    cluster.found("--ranges", 4)
    n1, n2, n3, n4, n5 = cluster.nodes
    anchors = shell("mktemp -d -p /dev/shm").strip()
    copy = Node(cluster, 6, n5.zone, ["--small", "--anchors", anchors])
    n5.stop()
    shutil.copytree(n5.folder, copy.folder)
    n5.start()
    n5.run(put(b"a", b"1"), id=new_id(b"a"))
    time.sleep(3)

    if not CONTROL:
        shut_out(n5, n1)
        shut_out(n1, n5)
    time.sleep(4)
    n5.run(put(b"a", b"2"), id=new_id(b"a"))
    shut_out(copy, n2, n3, n4, n5)
    copy.name = "n5"
    copy.start()
    copy.name = "n6"
    cluster.nodes.append(copy)
    time.sleep(6)
    for node in n1, n5, copy:
        shut_out(node)
    time.sleep(15)

    print(cluster.command("status", via=[n2], check=False))
    print(subprocess.run(["grep", "-i", "error", n5.log, copy.log], capture_output=True, text=True).stdout)
    shutil.rmtree(anchors)
    if n5.process.poll() is not None:
        end(1, f"the running n5 has lost its place to an old copy, and has exited with {n5.process.poll()}")
    if n5.address not in cluster.command("status", via=[n2]):
        end(1, "the running n5 has lost its place to an old copy")
    end(0, f"n5 runs on, and the copy has ended with {copy.process.poll()}")
