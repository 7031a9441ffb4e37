#!/usr/bin/env python3
"""A healthy cluster is moved to new machines by the steps under Restore in docs/backup.md. The bucket answers 503 for a
quarter of a minute, during which the last payments are made, the writers are stopped, and step 1 runs `tessera backup stop`.

What must happen: the command "waits for the last writes and closes the archive", or fails and leaves the backup running.
Writes that were made while the archive is away are shipped when it is back (docs/promises.md, promise 13).

What happens: after 12 seconds the command stops the backup anyway, so every node erases its unshipped writes. It exits with 0,
and only says that the archive "may lack the last writes; `tessera backup verify` shows what it can restore", or with --json
prints {"at":null}. `verify` passes, the restore exits with 0, and the confirmed payments are gone.

The cause: `stop` in crates/tessera/src/backup/control.rs turns the end of STOP_PATIENCE into `None` and goes on.

SLOW=1 has no outage: the link to the bucket is narrow, and a burst of writes is still being shipped.
CONTROL=1 has neither.
"""

import os
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, run
from bucket import Bucket
from tessera import Client, Transaction

URL, PAYMENTS, SLOW = "s3://backups/ledger", 100, os.environ.get("SLOW") and not CONTROL
os.makedirs(f"{FOLDER}/s3/backups")
bucket = Bucket(f"{FOLDER}/s3", 1e6 if SLOW else 1e9)
old = Fleet(3, flags=["--small"], archives=URL)
must(old.run("init", "--ranges", 1))
must(old.run("backup", "start", "--to", URL))

bucket.is_away = not (CONTROL or SLOW)
with Client(old.addr.split(",")) as client:
    for number in range(100 if SLOW else 0):
        client.put(f"statement/{number}", os.urandom(300_000))
    paid = sum(client.transact(Transaction().add("acct/shop", 1)).committed for _ in range(PAYMENTS))
stopped = old.run("backup", "stop", timeout=20)
bucket.is_away = False
print("backup stop:", stopped.returncode, stopped.stdout)
if stopped.returncode != 0:
    must(old.run("backup", "stop", timeout=180))
bucket.up.rate = bucket.down.rate = 1e9
time.sleep(5)
print("backup verify:", must(run("backup", "verify", "--from", URL)))
for name in old.ports:
    old.stop(name)

new = Fleet(3, prefix="m", port=7500, flags=["--small"], archives=URL)
must(new.run("init", "--restore", URL))
with Client(new.addr.split(",")) as client:
    kept = int(entry.value) if (entry := client.get("acct/shop")) else 0
if kept == paid:
    end(0, f"the restored cluster has all {paid} confirmed payments")
end(1, f"every command exited with 0, and {paid - kept} of {paid} confirmed payments are gone")
