#!/usr/bin/env python3
"""In a rolling upgrade, n2, n3 and n5 of seven nodes run this build. n2 is cut off from its peers, and its client port is open.
The operator removes the drained n7 through n1, which is healthy and runs 0.8.0 (LAST_RELEASE, or the relay).

What must happen: it is removed promptly, since every range has its majority.

What happened: the command turned to the first upgraded node, n2, and ended as unknown after 15 s.

CONTROL=1 cuts off n3 instead.
"""

import os
import time

from fleet import CONTROL, DIR, NEW, Node, cut_off, must, not_staged, tessera, verdict
from last_release import OldNode

os.makedirs(f"{DIR}/archives")
FLAGS = ["--archives", f"file://{DIR}/archives"]
all_nodes = [
    Node(n, zone, NEW, FLAGS) if n in (2, 3, 5) else OldNode(n, zone, FLAGS)
    for n, zone in enumerate("abcabca", 1)
]
[node.start() for node in all_nodes]
must("init", "--ranges", 2, "--cluster-version", 8, seconds=90)
if not all(node.await_ready() for node in all_nodes):
    not_staged("the nodes are not ready")
must("backup", "start", "--to", f"file://{DIR}/archives/1", "--tick", "200ms")
must("put", "a", 1)
must("node", "drain", "n7")
time.sleep(2)
cut_off(all_nodes[2 if CONTROL else 1])
time.sleep(3)
began = time.time()
code, text = tessera("node", "remove", "n7", via=all_nodes[:1])
verdict(code != 0, f"code {code} after {time.time() - began:.1f} s: {text}")
