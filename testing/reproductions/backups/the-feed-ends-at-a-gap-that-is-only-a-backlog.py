#!/usr/bin/env python3
"""The bucket is away for some seconds, during which 20 MB are written and one replica is moved. Then it is back, behind a link
of 1 MB/s. Every node is up, and nothing is lost.

What must happen: the writes are shipped when the archive is back, moves leave no gap, and the feed gives every transaction
(docs/promises.md, promise 13). The feed of release 0.8.0 waits, and does so.

What happens: the feed ends, says that the archive lacks writes, and advises an export or `--acknowledge`. A consumer that takes
that advice skips confirmed payments. They reach the archive moments later, and `backup verify` then finds no gap.

The cause: crates/archive/src/read/stall.rs assumes that "a range's slices are shipped oldest first". That holds only for each
node. The new replica's log begins after the backlog, so it ships at once, while the others' upload takes over ten seconds.

CONTROL=1 leaves the move out. FEED names another program to follow the feed with.
"""

import os
import re
import subprocess
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, run
from bucket import Bucket
from tessera import Client, Transaction

URL, PAYMENTS = "s3://backups/ledger", 100
# The readers do not share the nodes' link.
NEAR = f"file://{FOLDER}/s3/backups/ledger"
os.makedirs(f"{FOLDER}/s3/backups")
bucket = Bucket(f"{FOLDER}/s3", 1e6)
fleet = Fleet(4, archives=URL)
must(fleet.run("init", "--ranges", 1))
must(fleet.run("settings", "--autopilot", "paused"))
must(fleet.run("backup", "start", "--to", URL))
since = fleet.now()

bucket.is_away = True
with Client(fleet.addr.split(",")) as client:
    for number in range(PAYMENTS):
        client.transact(Transaction().add("acct/shop", 1).put(f"receipt/{number}", os.urandom(200_000)))
if not CONTROL:
    only = fleet.ranges()[0]
    (spare,) = set(fleet.ports) - set(only["replicas"])
    must(fleet.run("range", "move", only["id"], "--from", only["replicas"][0], "--to", spare))
time.sleep(3)
bucket.is_away = False
until = time.time_ns()


def follow(*flags):
    words = ["feed", "--from", NEAR, "--prefix", "acct/", "--since", since, "--until", until, *flags]
    command = ["timeout", "200", os.environ.get("FEED", "tessera"), *map(str, words)]
    done = subprocess.run(command, capture_output=True, text=True)
    print(f"the feed ends with {done.returncode}:", done.stderr.strip()[-400:])
    return done, done.stdout.count('"committed"')


first, fed = follow()
if first.returncode == 0:
    end(int(fed != PAYMENTS), f"the feed has {fed} of {PAYMENTS} payments")
if not (mark := re.search(r"--acknowledge (\d+)", first.stderr)):
    end(2, "the feed has failed in another way")
_, fed = follow("--acknowledge", mark[1])
bucket.up.rate = bucket.down.rate = 1e9
fleet.now()
time.sleep(5)
print("backup verify:", must(run("backup", "verify", "--from", NEAR)))
end(1, f"the feed ended at no gap; by its advice it gave {fed} payments, and the archive has {follow()[1]}")
