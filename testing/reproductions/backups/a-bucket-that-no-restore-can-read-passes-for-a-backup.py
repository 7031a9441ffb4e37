#!/usr/bin/env python3
"""Some servers of S3, and some proxies, answer a GET for a range with 200 instead of 206. `rclone serve s3` is one.
Every reader of an archive asks for ranges, and refuses such an answer. But `backup start` passes, and it and
`backup now` name times to restore. The operator finds out at the first export or restore.

What must happen: `backup start` "checks that every node reaches the archive, and returns once there is a time to
restore" (docs/backup.md). So it refuses this bucket, or its time can be exported.

The cause: `ArchiveAccess::probe` in crates/node/src/shipping/access.rs lists, puts and gets whole objects, and never
reads a range.

It needs `moto_server`. With CONTROL=1, the gateway passes the header Range on.
"""

import json

from dev_cluster import CONTROL, Gateway, play, start_bucket, start_cluster, tessera


class WithoutRanges(Gateway):
    def interfere(self):
        del self.headers["range"]


def story():
    archive = "s3://backups/ledger"
    start_bucket(Gateway if CONTROL else WithoutRanges)
    start_cluster()
    began = tessera("backup", "start", "--to", archive, "--json", check=False)
    if began.returncode:
        print(began.stderr.strip())
        return 2 if CONTROL else 0
    at = json.loads(began.stdout)["at"]
    export = tessera("export", "--from", archive, "--at", at, check=False)
    print(
        f"`backup start` named {at}, whose export exits with {export.returncode}: {export.stderr.splitlines()[-1]}"
    )
    return int(export.returncode != 0)


play(story)
