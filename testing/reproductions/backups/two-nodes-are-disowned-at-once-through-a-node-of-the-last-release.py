#!/usr/bin/env python3
"""During an upgrade, only n7 and n8 have some writes that the archive lacks. Both are disowned at once, through a node of 0.8.0.
A frozen node holds both commands between their check and their change.

What must happen: "Of two commands that each count on the other's node, only one succeeds" (docs/backup.md).

What happened: both succeeded. That release ignores the field that names the members on which a check has counted.

CONTROL=1 sends the commands through a node of this build.
"""

import os
import signal
import subprocess
import time

from bucket import Bucket
from fleet import CONTROL, DIR, NEW, Node, must, nodes, not_staged, say, status, verdict
from last_release import OldNode

URL, FLAGS = "s3://backups/ledger", ["--archives", "s3://backups"]
os.makedirs(f"{DIR}/s3/backups")
way_of_holders = Bucket(f"{DIR}/s3", 1e9)
holders = [Node(number, "a", NEW, FLAGS) for number in range(4, 9)]
[node.start() for node in holders]
must("init", "--ranges", 1, "--replicas", 5, "--cluster-version", 8, seconds=90)
must("settings", "--autopilot", "paused")
must("backup", "start", "--to", URL)

Bucket(f"{DIR}/s3", 1e9)
others = [Node(number, "a", NEW, FLAGS).start() for number in (1, 2, 3)]
frozen, old = Node(9, "a", NEW, FLAGS).start(), OldNode(10, "a", FLAGS)
if not all(node.await_ready() for node in [*others, frozen, old.start()]):
    not_staged("the other nodes are not ready")
for node in frozen, old:
    must("node", "drain", node.name)

way_of_holders.is_away = True
time.sleep(2)
must("put", "acct/alice", 100)
time.sleep(2)
for leaver in holders[:3]:
    must("node", "drain", leaver.name)
for leaver in holders[:3]:
    must("node", "remove", leaver.name, "--force", via=others)
if not (seen := status(via=others)) or seen["moves"]:
    not_staged(f"the cluster is not at rest: {seen}")

frozen.process.send_signal(signal.SIGSTOP)
entry = nodes["n1"].addr if CONTROL else old.reached_at
commands = [
    subprocess.Popen([NEW, "node", "disown", name, "--addr", entry], stderr=subprocess.PIPE, text=True)
    for name in ("n7", "n8")
]
ends = [(command.communicate()[1], command.returncode) for command in commands]
say(ends)
refusals = [code == 4 and "the last copy" in text for text, code in ends]
successes = sum(code == 0 for _, code in ends)
if successes == 0 or successes + sum(refusals) < 2:
    not_staged(f"the commands did not count on each other's nodes: {ends}")
verdict(successes == 2, f"{successes} of the two disks with the last copies were given up")
