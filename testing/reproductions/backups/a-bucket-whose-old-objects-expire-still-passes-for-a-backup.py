#!/usr/bin/env python3
"""A bucket has a lifecycle rule that deletes objects of a certain age, as many buckets for backups do. The rule is
longer than any `--keep`, so it looks harmless, and docs/backup.md does not warn of it. The script plays the rule once:
it deletes what was stored before some moment, which includes the label `ARCHIVE`. That is written once and never again.

Nothing can be read from the archive any more. Yet the nodes go on shipping, `status` is content, and even
`backup now --base`, which stores all rows anew, prints a time that `export` and a restore refuse: "there is no archive".
A quiet cluster's base expires too, and `backup now` does not notice that either.

What must happen: `backup now` names only a time that can be restored (promise 13), and `status` and the alerts tell the
truth (promise 14). A folder that has lost its label does make the nodes fail.

The cause: `Archive::store` in crates/archive/src/write.rs looks for the label only in a folder, `Shipper::open` in
crates/node/src/shipping/slices.rs opens the archive once, and `wait_until_restorable` asks only the nodes' memory.

It needs `moto_server`. With CONTROL=1, the rule spares the label.
"""

import http.client
import http.server
import json
import subprocess
import time

from dev_cluster import CONTROL, PORT, Gateway, give_up, play, start_bucket, start_cluster, tessera

stored = []


class Noting(Gateway):
    def interfere(self):
        if self.command == "PUT":
            stored.append(self.path)
            Noting.authorization = self.headers["authorization"]


def story():
    archive = "s3://backups/ledger"
    start_bucket(Noting)
    start_cluster()
    tessera("backup", "start", "--to", archive)
    tessera("txn", "add alice 1")
    tessera("backup", "now")
    old = [path for path in stored if not (CONTROL and path.endswith("/ARCHIVE"))]
    time.sleep(3)
    for path in old:
        bucket = http.client.HTTPConnection("127.0.0.1", PORT + 91)
        bucket.request("DELETE", path, headers={"authorization": Noting.authorization})
        if bucket.getresponse().status != 204:
            give_up("an object was not deleted")
    tessera("txn", "add alice 1")
    time.sleep(25)

    status = tessera("status", check=False)
    print(
        f"status exits with {status.returncode}:",
        *(line for line in status.stdout.splitlines() if "backup" in line.lower() or "archive" in line),
    )
    try:
        now = tessera("backup", "now", "--base", "--json", check=False, timeout=30)
    except subprocess.TimeoutExpired:
        now = None
    if not now or now.returncode:
        print("`backup now` named no time")
        return 2 if CONTROL else 0
    at = json.loads(now.stdout)["at"]
    export = tessera("export", "--from", archive, "--at", at, "--prefix", "alice", check=False)
    print(
        f"`backup now --base` named {at}, whose export exits with {export.returncode}: {export.stderr.splitlines()[-1]}"
    )
    return int('"value":"Mg=="' not in export.stdout)


play(story)
