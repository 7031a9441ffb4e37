#!/usr/bin/env python3
"""For ten seconds, the gateway before a bucket sends every request to a static notice with "303 See Other", as one
does during maintenance or when it wants a login. Nothing reaches the bucket meanwhile. The nodes count each redirected
upload as stored, and never ship those writes again. They raise no alarm and write no new base, so no later time can be
restored either, although `backup now` goes on naming such times.

What must happen: an upload that was redirected has failed, and is shipped when the archive is back (docs/backup.md,
"When the archive is away"). The cut of `backup now` has everything that was answered before it (promise 13).

The cause: `s3` in crates/archive/src/bucket.rs leaves the HTTP client free to follow redirects. After a 303 that makes
a GET of the PUT, and `Bucket::create` takes the notice's 200 and ETag for the upload's.

It needs `moto_server`. With CONTROL=1, the gateway answers 503 instead.
"""

import json
import threading
import time

from dev_cluster import CONTROL, Gateway, play, start_bucket, start_cluster, tessera

is_closed = threading.Event()


class Closing(Gateway):
    def interfere(self):
        if self.path == "/notice.html":
            self.answer(
                200, {"content-type": "text/html", "etag": '"1"'}, b"<html><body>Back soon.</body></html>"
            )
        elif is_closed.is_set():
            self.answer(503 if CONTROL else 303, {"location": "/notice.html"}, b"")
        else:
            return False
        return True


def story():
    archive = "s3://backups/ledger"
    start_bucket(Closing)
    start_cluster()
    tessera("backup", "start", "--to", archive)
    is_closed.set()
    for _ in range(10):
        tessera("txn", "add alice 1")
        time.sleep(1)
    is_closed.clear()
    time.sleep(15)
    at = json.loads(tessera("backup", "now", "--json").stdout)["at"]
    status = tessera("status", check=False)
    print(
        f"status exits with {status.returncode}:",
        *(line for line in status.stdout.splitlines() if "backup" in line.lower() or "archive" in line),
    )
    export = tessera("export", "--from", archive, "--at", at, "--prefix", "alice", check=False)
    print(
        f"`backup now` named {at}, whose export exits with {export.returncode}: {export.stderr.splitlines()[-1]}"
    )
    return int('"value":"MTA="' not in export.stdout)


play(story)
