#!/usr/bin/env python3
"""During an upgrade, three nodes of 0.8.0 that cannot reach the archive are drained onto three nodes of the newest release.
The operator, whose command was upgraded first, then removes them (STORY=remove, the default) or stops the backup (STORY=stop).

What must happen: both refuse. docs/backup.md: "If a drained node still has unshipped writes, `node remove` refuses unless you add
`--force`", and "`backup stop` ends the backup once all serving nodes have shipped their writes". The manual's only exception is
that all OTHER nodes run 0.8.0.

What happens: `node remove` warns, exits with 0 and says that the data folder can be deleted. `backup stop` exits with 0 and no
warning. A confirmed payment never reaches the feed, and the archive has a gap for good.

The cause: 0.8.0 reports neither `has_leftovers` nor `unshipped_from`. `assess` in crates/tessera/src/backup/last_copy.rs and
`wait_until_shipped` in restorable.rs take the defaults, false and 0, for "all is shipped", and so never call `risk_without`.

TESSERA_OLD names the build of 9552655c, or that of 83d66be6 beside it. CONTROL=1 has the leavers run the newest release at version 8.
"""

import os
import subprocess
import time

from bucket import Bucket
from fleet import CONTROL, DIR, NEW, OLD, Node, found, must, not_staged, say, tessera, verdict

OLD = OLD and OLD.replace("83d66be6", "9552655c")
if not OLD:
    not_staged("TESSERA_OLD is not set")
URL, FLAGS = "s3://backups/ledger", ["--archives", "s3://backups"]
os.makedirs(f"{DIR}/s3/backups")
way_of_leavers = Bucket(f"{DIR}/s3", 1e9)
leavers = found("abc", "--ranges", 2, "--cluster-version", 8, program=NEW if CONTROL else OLD, flags=FLAGS)
must("backup", "start", "--to", URL)
way_of_leavers.is_away = True
time.sleep(2)
must("put", "acct/alice", 100)
time.sleep(2)

Bucket(f"{DIR}/s3", 1e9)
if not all(Node(4 + n, zone, NEW, FLAGS).start().await_ready() for n, zone in enumerate("abc")):
    not_staged("the new nodes are not ready")
for node in leavers:
    must("node", "drain", node.name)
if os.environ.get("STORY") == "stop":
    say("backup stop:", *tessera("backup", "stop"))
else:
    for node in leavers:
        code, text = tessera("node", "remove", node.name)
        say("node remove:", code, text.splitlines()[-1])
time.sleep(3)

way_of_leavers.is_away = False
time.sleep(10)
done = subprocess.run([NEW, "backup", "verify", "--from", URL], capture_output=True, text=True)
if done.returncode != 0 and "lacks the writes" not in done.stderr:
    not_staged(done.stderr)
verdict(done.returncode != 0, done.stderr.strip() or done.stdout.strip())
