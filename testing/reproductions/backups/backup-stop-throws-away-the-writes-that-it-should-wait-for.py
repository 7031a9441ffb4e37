#!/usr/bin/env python3
"""The bucket works, but the nodes are some seconds behind with it, after a burst of writes. The operator takes the first step of
a restore: stop the writers, and run `backup stop`. After twelve seconds the command stops the backup all the same, which
makes every node erase its unshipped writes, and exits with 0. Only then does it say that the archive "may lack the last
writes". To run it again, or to wait, brings nothing back: the feed never gets those writes, and a restore lacks them.

What must happen: `backup stop` "waits for the last writes and closes the archive" (docs/backup.md, Restore), and exit code 0
means done (promise 36). The script also passes if the command refuses, and leaves the backup running.

Cause: `stop` (crates/tessera/src/backup/control.rs) sends `StopBackup` after `STOP_PATIENCE`, even while the nodes are shipping.
A fix: go on waiting, or refuse without `--force`, as `node remove` does.

CONTROL=1 runs `backup now` first.
"""

import os
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, rows_of, run
from bucket import Bucket
from tessera import Client

PAYMENTS, LINK_BYTES_A_SECOND = 50, 1e6
Bucket(f"{FOLDER}/s3", LINK_BYTES_A_SECOND)
fleet = Fleet(3, flags=["--small"], archives="s3://backups")
must(fleet.run("init", "--ranges", 1))
must(fleet.run("settings", "--autopilot", "paused"))
must(fleet.run("backup", "start", "--to", "s3://backups/ledger"))
with Client(fleet.addr.split(",")) as client:
    for number in range(200):
        client.put(f"invoice/{number}", os.urandom(100_000))
        time.sleep(0.01)
    for number in range(PAYMENTS):
        client.put(f"payment/{number}", "paid")
if CONTROL:
    fleet.now(timeout=150)
stopped = fleet.run("backup", "stop", timeout=150)
print(f"`backup stop` ends with {stopped.returncode}:", stopped.stdout.strip())
if stopped.returncode:
    fleet.now(timeout=150)
time.sleep(10)
exported = run("export", "--from", f"file://{FOLDER}/s3/backups/ledger", "--prefix", "payment/")
found = len(rows_of(must(exported)))
end(int(found < PAYMENTS), f"the archive has {found} of {PAYMENTS} confirmed payments")
