#!/usr/bin/env python3
"""The bucket is away while payments are made, and while the three nodes that have them are drained to new ones. Each
drain warns of unshipped writes. The old machines are suspended, the bucket returns, and the operator removes them.

What must happen: "If a drained node still has unshipped writes, ... `node remove` refuses unless you add `--force`"
(docs/backup.md, promise 119). The script also passes if no gap is left. A warning is not enough.

What happens: each removal exits with 0, and says that the node's "data folder can be deleted". Those folders have the
last copies of the payments' history, and the archive has a gap.

Cause: `has_leftovers` (crates/tessera/src/backup/health.rs) takes a missing report for one without leftovers.

HOW=stop stops the old nodes cleanly instead. CONTROL=1 leaves them running.
"""

import os
import re
import signal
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
        time.sleep(0.1)
for number in (4, 5, 6):
    fleet.ports[f"n{number}"] = 7391 + 10 * number
    fleet.start(f"n{number}")
    if not fleet.is_ready(f"n{number}"):
        end(2, "a new node did not join")
fleet.addr = "127.0.0.1:7431,127.0.0.1:7441,127.0.0.1:7451"
with ThreadPoolExecutor() as pool:
    for drained in pool.map(lambda name: fleet.run("node", "drain", name), OLD):
        must(drained)
for name in () if CONTROL else OLD:
    if os.environ.get("HOW") == "stop":
        fleet.stop(name, signal.SIGTERM)
    else:
        fleet.processes[name].send_signal(signal.SIGSTOP)
bucket.is_away = False

for name in OLD:
    done = fleet.run("node", "remove", name)
    said = done.stderr + done.stdout
    print(f"node remove {name}: {done.returncode}, {said.strip()}")
    if done.returncode and re.search(r"ship|\bgap\b", said):
        end(0, "the removal was refused")
    must(done)
fleet.now()
verified = run("backup", "verify", "--from", URL)
print(said := verified.stdout + verified.stderr)
if verified.returncode != 0 and re.search(r"\bgap\b|lacks", said):
    end(1, "no removal was refused, and the archive has a gap")
must(verified)
end(0, "no write was left unshipped")
