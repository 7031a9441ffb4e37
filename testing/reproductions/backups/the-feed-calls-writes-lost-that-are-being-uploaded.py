#!/usr/bin/env python3
"""The bucket is away for a while, and meanwhile one replica of the range moves to another node. When the bucket is back,
the new holder ships its short log at once, while the old holders upload their backlog, which takes some seconds on their
link. All nodes are up, and nothing is lost. Yet the feed ends with the error for a gap, which tells its consumers to begin
again from an export, or the operator to acknowledge the loss.
A little later `verify` finds the archive whole.

What must happen: moves leave no gap, and writes made while the archive is away are shipped when it is back (promise 72). The
feed has each transaction (promise 71), and stops only if "no replica has some writes any more", or the node that has them is
down (docs/backup.md, When the archive is away).

Cause: `Stall::search` (crates/archive/src/read/stall.rs) assumes that "a range's slices are shipped oldest first", and gives
missing ones ten seconds. But only each holder ships oldest first, and one upload may take minutes. A fix: let the holders note
in the archive that they still owe some times, or that nobody does.

CONTROL=1 moves no replica.
"""

import json
import os
import subprocess
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, run, spawn
from bucket import Bucket
from tessera import Client

WRITES, LINK_BYTES_A_SECOND = 60, 1e6
bucket, files = Bucket(f"{FOLDER}/s3", LINK_BYTES_A_SECOND), f"file://{FOLDER}/s3/backups/ledger"
fleet = Fleet(4, flags=["--small"], archives="s3://backups")
must(fleet.run("init", "--ranges", 1))
must(fleet.run("settings", "--autopilot", "paused"))
since = json.loads(must(fleet.run("backup", "start", "--to", "s3://backups/ledger", "--json")))["at"]
with open(f"{FOLDER}/feed", "w") as lines:
    feed = spawn(["tessera", "feed", "--from", files, "--since", since], stdout=lines, stderr=subprocess.PIPE)

bucket.is_away = True
time.sleep(3)
with Client(fleet.addr.split(",")) as client:
    for number in range(WRITES):
        client.put(f"invoice/{number}", os.urandom(100_000))
        time.sleep(0.05)
if not CONTROL:
    (only,) = fleet.ranges()
    (spare,) = set(fleet.ports) - set(only["replicas"])
    must(fleet.run("range", "move", only["id"], "--from", only["replicas"][0], "--to", spare))
bucket.is_away = False


def fed():
    with open(f"{FOLDER}/feed") as lines:
        return lines.read().count('"writes"')


deadline = time.time() + 90
while feed.poll() is None and fed() < WRITES and time.time() < deadline:
    time.sleep(0.3)
if fed() == WRITES:
    end(0, "the feed has waited, and has every write")
if feed.poll() is None:
    end(2, "the backlog was not shipped in time")
print(f"the feed ends with {feed.returncode}:", feed.stderr.read().decode().strip().splitlines()[-1])
while (verified := run("backup", "verify", "--from", files)).returncode and time.time() < deadline:
    time.sleep(1)
print(must(verified).strip())
end(1, f"the feed gave up at a gap after {fed()} of {WRITES} writes, but the archive has none")
