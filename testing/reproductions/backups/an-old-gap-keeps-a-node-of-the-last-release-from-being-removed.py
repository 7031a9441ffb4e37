#!/usr/bin/env python3
"""The archive has a gap, which the operator has accepted. Later a node of 0.8.0 is drained, ships all that it has, and is removed.

What must happen: the removal needs no `--force`, since that node has no unshipped writes.

What happens: `node remove` refuses. That release cannot tell what its log has, so the command takes the gap's writes for the node's.

CONTROL=1 has that node run this build.
"""

import os
import time

from bucket import Bucket
from fleet import CONTROL, DIR, NEW, Node, found, must, not_staged, tessera, verdict
from last_release import OldNode

URL, FLAGS = "s3://backups/ledger", ["--archives", "s3://backups"]
os.makedirs(f"{DIR}/s3/backups")
way_of_founders = Bucket(f"{DIR}/s3", 1e9)
founders = found("abc", "--ranges", 1, "--cluster-version", 8, flags=FLAGS)
must("backup", "start", "--to", URL, "--tick", "200ms")
way_of_founders.is_away = True
time.sleep(1)
must("put", "acct/alice", 100)
time.sleep(1)

Bucket(f"{DIR}/s3", 1e9)
heirs = [Node(4 + n, zone, NEW, FLAGS).start() for n, zone in enumerate("abc")]
leaver = Node(7, "a", NEW, FLAGS) if CONTROL else OldNode(7, "a", FLAGS)
if not all(node.await_ready() for node in [*heirs, leaver.start()]):
    not_staged("the new nodes are not ready")
for node in founders:
    must("node", "drain", node.name)
for node in founders:
    must("node", "remove", node.name, "--force", via=heirs)
must("backup", "now", via=heirs)

must("node", "drain", leaver.name, via=heirs)
code, text = tessera("node", "remove", leaver.name, via=heirs)
if code != 0 and "may have the last copy" not in text:
    not_staged(text)
verdict(code != 0, text)
