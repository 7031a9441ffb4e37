#!/usr/bin/env python3
"""The bucket is away while payments are made, and while the three nodes that have them are drained to new ones. The old
machines then stand still for a few seconds, as in a blip of their network. The bucket returns, and the operator runs
`tessera backup stop`, without `--force`.

What must happen: writes that were made while the archive was away are shipped when it is back, and moves leave no gap (promise
72). Only "with `--force`, the nodes delete what they have not shipped" (docs/backup.md). So the command waits, or refuses, as
`backup start` does for a node that is silent.

What happens: it exits with 0, names no node, warns of nothing, and closes the archive. The old nodes go on a moment later, and
erase the last copies of those writes. The archive has a lasting gap, and the feed's consumers never get the payments.

The cause: `wait_until_shipped` (crates/tessera/src/backup/restorable.rs) waits only for the nodes that answer its first survey
within 750 ms. It never asks the others again, and does not mention them.

CONTROL=1 pauses no node.
"""

import os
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
        client.put("papers", os.urandom(200_000))  # A backlog of more than one object.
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
    fleet.processes[name].send_signal(signal.SIGSTOP)
began, bucket.is_away = time.monotonic(), False
stopped = fleet.run("backup", "stop")
for name in OLD:
    fleet.processes[name].send_signal(signal.SIGCONT)
print(f"after {time.monotonic() - began:.1f} s:", stopped.returncode, stopped.stderr + stopped.stdout)
time.sleep(5)
if stopped.returncode != 0:
    must(fleet.run("backup", "stop"))
verified = run("backup", "verify", "--from", URL)
print(verified.stdout)
if verified.returncode != 0 and "lacks" in verified.stdout:
    end(1, "the backup was stopped without force, and the closed archive has a gap")
must(verified)
end(0, "no write was left unshipped")
