#!/usr/bin/env python3
"""The bucket answers 503 for 5 s in every 20. A range's base takes longer than the time between. Every part that was
stored stays, and "stands alone", but each outage makes the node begin at the range's first key again. `backup start` never
returns, nothing can be restored, and the bucket fills with copies of the range's beginning.

The range has 160 MB, and `--copy-rate` makes its base take 20 s, or up to 80 s on crowded cores. At the usual rate a range
of 1 GiB takes 16 to 64 s, and one of 20 GB takes 5 to 20 minutes, by arithmetic.

What must happen: the archive keeps up by itself, and what could not be stored while it was away is stored when it is back
(docs/backup.md, Start a backup, and When the archive is away). The bucket is up for 120 s in all.

Cause: `write_base` (crates/node/src/shipping/parts.rs) ends at the first failed upload, which is tried for 2 s, and the next `round`
(bases.rs) gives it the whole span again, although `Known` has the parts. A fix: keep trying the part that is in memory, or go on after
the last part that is new enough.

CONTROL=1 has one such outage only.
"""

import glob
import os
import subprocess
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, spawn
from bucket import Bucket
from tessera import Client

bucket = Bucket(f"{FOLDER}/s3", 1e9)
fleet = Fleet(3, flags=["--small"], archives="s3://backups")
must(fleet.run("init", "--ranges", 1))
must(fleet.run("settings", "--autopilot", "paused", "--copy-rate", "32MB"))
with Client(fleet.addr.split(",")) as client:
    for number in range(1600):
        client.put(f"row/{number:04}", os.urandom(100_000))
start = spawn(
    ["tessera", "backup", "start", "--to", "s3://backups/ledger", "--addr", fleet.addr],
    stderr=subprocess.DEVNULL,
)
for second in range(160):
    bucket.is_away = second % 20 >= 15 and not (CONTROL and second >= 20)
    stored = sum(map(os.path.getsize, glob.glob(f"{FOLDER}/s3/backups/ledger/bases/*"))) // 10**6
    if start.poll() is not None:
        end(
            0 if start.poll() == 0 else 2,
            f"`backup start` ended with {start.poll()} after {second} s, and {stored} MB of parts",
        )
    time.sleep(1)
if stored < 240:
    end(2, f"the machine is too slow: only {stored} MB of parts were stored")
end(1, f"after 160 s the bucket has {stored} MB of parts of a range of 160 MB, and still no base")
