#!/usr/bin/env python3
"""Thirty nodes under TLS, with no partition and no crash. The bucket is away, and a range moves off n19, n20 and n21, which keep
its unshipped payment. The operator restarts some OTHER nodes cleanly, and removes some OTHER, drained ones. The bucket comes back.

What must happen: n19 to n21 ship the payment (docs/backup.md, When the archive is away; P13: moves leave no gap).

What happened: each voided its change log at one of the removals. The archive had a gap for good.

The cause: a node without ranges seldom hears a quorum of the system range, so it counts as out of touch. When the neighbour
that had told it of a restart was removed, it doubted all that it had ever logged.

CONTROL=1 restarts no node. PLAIN=1 has the same steps without TLS.
"""

import os
import random
import subprocess
import time

if not os.environ.get("PLAIN"):
    os.environ["TLS"] = "1"
from bucket import Bucket
from fleet import CONTROL, DIR, NEW, found, must, nodes, not_staged, say, status, verdict

URL, HOLDERS = "s3://backups/ledger", ["n19", "n20", "n21"]
os.makedirs(f"{DIR}/s3/backups")
bucket = Bucket(f"{DIR}/s3", 1e9)
found("abc" * 10, "--ranges", 1, flags=["--archives", "s3://backups"])
must("settings", "--autopilot", "paused")


def place(names):
    held = next(it for it in status()["ranges"] if not it.get("system"))
    for old, new in zip(
        sorted(set(held["replicas"]) - set(names)), sorted(set(names) - set(held["replicas"])), strict=False
    ):
        must("range", "move", held["id"], "--from", old, "--to", new)


place(HOLDERS)
leavers = [f"n{number}" for number in (9, 14, 15, 16, 17, 18, 22, 23, 24, 25, 26, 27)]
for name in leavers:
    must("node", "drain", name)
must("backup", "start", "--to", URL)
time.sleep(3)
bucket.is_away = True
time.sleep(2)
must("put", "acct/alice", 100)
time.sleep(2)
place(["n28", "n29", "n30"])
random.shuffle(leavers)
for name in leavers:
    for number in [] if CONTROL else random.sample([1, 2, 3, 10, 11, 12, 13], 3):
        nodes[f"n{number}"].stop()
        nodes[f"n{number}"].start().await_ready()
        time.sleep(1.2)
    must("node", "remove", name)
    nodes.pop(name).kill()
say("alarms:", status().get("alarms"))
bucket.is_away = False
time.sleep(20)
done = subprocess.run([NEW, "backup", "verify", "--from", URL], capture_output=True, text=True)
if done.returncode != 0 and "lacks the writes" not in done.stderr:
    not_staged(done.stderr)
verdict(done.returncode != 0, done.stderr.strip() or done.stdout.strip())
