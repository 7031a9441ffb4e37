#!/usr/bin/env python3
"""The bucket is away while payments are made, and while the three nodes that have them are drained to new ones. Their removal is
refused, since they have unshipped writes. So the operator restarts each, as after changing its keys for the bucket, and tries
again at once. The node answers, but is still reading its disk.

What must happen: "If a drained node still has unshipped writes, ... `node remove` refuses unless you add `--force`"
(docs/backup.md, promise 119).

What happens: each removal exits with 0, and says that the node's "data folder can be deleted". There is not even the warning
that a silent node gets. The archive has a gap.

The cause: a node that is starting sends a report without `archive`. `has_leftovers` (crates/tessera/src/backup/health.rs) takes
that for one without leftovers, and `warn_of_unshipped_writes` warns only if there is no report at all.

CONTROL=1 lets each node finish its start.
"""

import os
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from backed_up import CONTROL, FOLDER, Fleet, end, must, run
from bucket import Bucket
from tessera import Client

URL, OLD = "s3://backups/ledger", ("n1", "n2", "n3")
os.makedirs(f"{FOLDER}/s3/backups")
bucket = Bucket(f"{FOLDER}/s3", 1e9)
fleet = Fleet(3, flags=["--small"], archives=URL)
must(fleet.run("init", "--ranges", 1))
must(fleet.run("settings", "--autopilot", "paused"))
must(fleet.run("backup", "start", "--to", URL))

bucket.is_away = True
with Client(fleet.addr.split(",")) as client:
    for number in range(30):
        client.put(f"acct/{number:02}", "paid")
        client.put("papers", os.urandom(1 << 20))  # A journal that takes a moment to read.
for number in (4, 5, 6):
    fleet.ports[f"n{number}"] = 7391 + 10 * number
    fleet.start(f"n{number}")
    if not fleet.is_ready(f"n{number}"):
        end(2, "a new node did not join")
fleet.addr = "127.0.0.1:7431,127.0.0.1:7441,127.0.0.1:7451"
with ThreadPoolExecutor() as pool:
    for drained in pool.map(lambda name: fleet.run("node", "drain", name), OLD):
        must(drained)


def listens(name):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", fleet.ports[name])) == 0


removed = []
for name in OLD:
    fleet.stop(name, signal.SIGTERM)
    fleet.start(name)
    while not listens(name) and fleet.processes[name].poll() is None:
        time.sleep(0.002)
    time.sleep(5 if CONTROL else 0)
    done = fleet.run("node", "remove", name)
    print(f"node remove {name}: {done.returncode}, {(done.stderr + done.stdout).strip()}")
    if done.returncode == 0:
        removed.append(name)
bucket.is_away = False
fleet.now()
time.sleep(2)
print(run("backup", "verify", "--from", URL).stdout)
end(int(bool(removed)), f"{len(removed)} of 3 nodes were removed with their unshipped writes")
