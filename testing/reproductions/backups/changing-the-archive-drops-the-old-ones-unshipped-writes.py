#!/usr/bin/env python3
"""The bucket is away for a few seconds, in which payments are made. The operator points the backup at a folder with
`tessera backup start --to`, and the bucket returns.

What must happen: each node "keeps unshipped writes in a log on its disk, and ships them when the archive is back", and
where it drops any, `tessera status` names it (docs/backup.md, promise 72). So one of the two archives can restore a time
among those payments, or the command refuses or warns.

What happens: the command exits with 0, and only says that "nothing more is written" to the bucket. The unshipped writes
go to neither archive. The folder's first base has the balances, but no time among the payments can be restored, and no
feed ever gives them.

Cause: `start` (crates/tessera/src/backup/control.rs) replaces the archive without the wait for its last writes that
`stop` has, and `follow` (crates/node/src/shipping.rs) ends the shipping to the old one at once.

HEALTHY=1 has no outage, but a tick of 10 s. CONTROL=1 does not change the archive.
"""

import os
import re
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, rows_of, run
from bucket import Bucket
from tessera import Client

OLD, NEW, HEALTHY = "s3://backups/ledger", f"file://{FOLDER}/archive", os.environ.get("HEALTHY")
os.makedirs(f"{FOLDER}/s3/backups")
bucket = Bucket(f"{FOLDER}/s3", 1e9)
fleet = Fleet(3, flags=["--small", "--archives", NEW], archives=OLD)
must(fleet.run("init", "--ranges", 1))
must(fleet.run("backup", "start", "--to", OLD, "--tick", "10s" if HEALTHY else "1s"))

bucket.is_away = not HEALTHY
with Client(fleet.addr.split(",")) as client:
    for number in range(50):
        client.put(f"acct/{number:02}", "paid")
        time.sleep(0 if HEALTHY else 0.1)
time.sleep(2)
paid_by = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
time.sleep(2)
said = ""
if not CONTROL:
    changed = fleet.run("backup", "start", "--to", NEW)
    print(f"backup start: {changed.returncode},", said := changed.stderr + changed.stdout)
    if changed.returncode in (3, 4) and OLD in said:
        end(0, "the change was refused while the old archive was away")
    must(changed)
bucket.is_away = False
time.sleep(10)
fleet.now()
said += must(fleet.run("status"))
if re.search(r"warning|unshipped|\bgap\b|\black|dropped", said):
    end(0, f"the operator was warned: {said}")
for url in (OLD, NEW):
    exported = run("export", "--from", url, "--at", paid_by)
    print(f"export of {url} at {paid_by}: {exported.returncode}, {exported.stderr.strip()}")
    if exported.returncode == 0 and len(rows_of(exported.stdout)) == 50:
        end(0, f"{url} has the payments")
    if exported.returncode != 4:
        must(exported)
kept = len(rows_of(must(run("export", "--from", OLD))))
if kept == 50:
    end(0, "the old archive ends with all the payments")
end(1, f"nothing warned, the old archive has {kept} of 50 payments, and the new one begins after them")
