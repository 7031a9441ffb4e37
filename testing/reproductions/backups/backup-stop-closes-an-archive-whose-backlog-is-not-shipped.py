#!/usr/bin/env python3
"""The bucket is away for some seconds, during which payments are made and one replica is moved. Then it is back, behind a link
of 2 MB/s, and the operator runs `tessera backup stop`. Every node is up, and no disk is lost.

What must happen: the writes are shipped when the archive is back, and moves leave no gap (docs/promises.md, promise 13). So
once the command has succeeded, the feed gives every payment.

What happens: the command succeeds within seconds and warns of nothing. The nodes then erase the rest of their backlog, so the
archive has a lasting gap, and the feed's consumers never get those payments. The last cut itself is right.

The cause: the new replica's log begins after the backlog, so it ships at once, and writes a base. That satisfies
`wait_until_restorable` in crates/tessera/src/backup/restorable.rs. Nothing asks whether a node still has earlier writes.

CONTROL=1 lets the backlog be shipped before the command.
"""

import os
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, run
from bucket import Bucket
from tessera import Client, Transaction

URL, PAYMENTS = "s3://backups/ledger", 300
# The readers do not share the nodes' link.
NEAR = f"file://{FOLDER}/s3/backups/ledger"
os.makedirs(f"{FOLDER}/s3/backups")
bucket = Bucket(f"{FOLDER}/s3", 1e9 if CONTROL else 2e6)
fleet = Fleet(4, archives=URL)
must(fleet.run("init", "--ranges", 1))
must(fleet.run("settings", "--autopilot", "paused"))
must(fleet.run("backup", "start", "--to", URL))
since = fleet.now()

bucket.is_away = True
with Client(fleet.addr.split(",")) as client:
    for _ in range(PAYMENTS):
        client.transact(Transaction().add("acct/shop", 1).put("receipt", os.urandom(200_000)))
only = fleet.ranges()[0]
(spare,) = set(fleet.ports) - set(only["replicas"])
must(fleet.run("range", "move", only["id"], "--from", only["replicas"][0], "--to", spare))
until = time.time_ns()
time.sleep(3)
bucket.is_away = False
time.sleep(25 if CONTROL else 10)

stopped = fleet.run("backup", "stop", timeout=200)
print("backup stop:", stopped.returncode, stopped.stdout, stopped.stderr)
bucket.up.rate = bucket.down.rate = 1e9
time.sleep(8)
if stopped.returncode != 0:
    must(fleet.run("backup", "stop"))
print("backup verify:", run("backup", "verify", "--from", NEAR).stdout)
feed = run("feed", "--from", NEAR, "--prefix", "acct/", "--since", since, "--until", until, timeout=8)
fed = feed.stdout.count('"committed"')
end(int(fed != PAYMENTS), f"the feed of the closed archive has {fed} of {PAYMENTS} payments")
