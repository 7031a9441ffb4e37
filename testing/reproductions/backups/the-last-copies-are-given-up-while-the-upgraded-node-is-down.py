#!/usr/bin/env python3
"""In a rolling upgrade, only n4 runs this build so far. The bucket was away, and n1 to n3 were drained with unshipped writes.
While n4 is down, as in any restart, the operator removes n1 (STORY=remove, the default), disowns it (STORY=disown), or stops
the backup (STORY=stop).

What must happen: each refuses, as it does while n4 runs. The only exception in docs/backup.md is that all other nodes run 0.8.0.

What happened: each succeeded, which left a gap in the archive. A node that did not answer was taken for one of 0.8.0.

CONTROL=1 leaves n4 running.
"""

import os
import time

from bucket import Bucket
from fleet import CONTROL, DIR, NEW, Node, must, not_staged, tessera, verdict
from last_release import OldNode

URL, FLAGS, STORY = "s3://backups/ledger", ["--archives", "s3://backups"], os.environ.get("STORY", "remove")
os.makedirs(f"{DIR}/s3/backups")
way_of_leavers = Bucket(f"{DIR}/s3", 1e9)
leavers = [OldNode(1 + n, zone, FLAGS) for n, zone in enumerate("abc")]
[node.start() for node in leavers]
must("init", "--ranges", 1, "--cluster-version", 8, seconds=90)
must("backup", "start", "--to", URL, "--tick", "200ms")
way_of_leavers.is_away = True
time.sleep(1)
must("put", "acct/alice", 100)
time.sleep(1)

Bucket(f"{DIR}/s3", 1e9)
heirs = [Node(4, "a", NEW, FLAGS), OldNode(5, "b", FLAGS), OldNode(6, "c", FLAGS)]
if not all(node.start().await_ready() for node in heirs):
    not_staged("the new nodes are not ready")
for node in leavers:
    must("node", "drain", node.name)
must("backup", "now")

if not CONTROL:
    heirs[0].stop()
words = ["backup", "stop"] if STORY == "stop" else ["node", STORY, "n1"]
code, text = tessera(*words, via=heirs[1:])
if code != 0 and "the last copy" not in text and "waiting for the older writes" not in text:
    not_staged(text)
verdict(code == 0, text)
