#!/usr/bin/env python3
"""The bucket is away while payments are made. The nodes are restarted cleanly, one after the other. At each start, the first two
reads of the change log's heads give zeros, within a millisecond. The files are sound, and every later read is right.

What must happen: "A file counts as damaged once it has given the same wrong bytes for 30 seconds ... A node that is starting waits
ten seconds" (docs/backup.md). Writes made while the archive is away are shipped when it is back (promise 72).

What happens: each node deletes its sound log at once, with no alarm, and the archive has a gap.

Cause: `read_heads` (crates/changelog/src/segments.rs) calls any wrong bytes of the last segment torn if no sound head follows them,
and `StartDoubt::insist` (doubt.rs) believes that at the second read, with no pause, even after a clean stop.

HOW=last flips one bit of the last head instead. CONTROL=1 has the same restarts with no wrong read.
"""

import os
import signal
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, run
from bucket import Bucket
from tessera import Client
from wrong_reads import log_of, wrong_reads

URL = "s3://backups/ledger"
os.makedirs(f"{FOLDER}/s3/backups")
bucket = Bucket(f"{FOLDER}/s3", 1e9)
fleet = Fleet(3, flags=["--small"], archives=URL)
must(fleet.run("init", "--ranges", 1))
must(fleet.run("backup", "start", "--to", URL))

bucket.is_away = True
with Client(fleet.addr.split(",")) as client:
    for number in range(30):
        client.put(f"acct/{number:02}", "paid")
        time.sleep(0.1)
fleet.wrap = lambda _: wrong_reads("*/changelog/*.heads", os.environ.get("HOW", "zeros"), 0 if CONTROL else 2)
for name in fleet.ports:
    fleet.stop(name, signal.SIGTERM)
    fleet.start(name)
    if not fleet.is_ready(name):
        end(2, f"{name} does not return: {log_of(name)[-600:]}")
    print(name, "has had", count := log_of(name).count("WRONG READ"), "wrong reads")
    if not count and not CONTROL:
        end(2, "no read was wrong")
    time.sleep(2)
bucket.is_away = False
fleet.now()
time.sleep(5)
print(fleet.run("status").stdout)
verified = run("backup", "verify", "--from", URL)
print(verified.stdout.strip())
if "lacks the writes" in verified.stdout:
    end(1, "reads that were wrong for a moment have left a gap in the archive")
must(verified)
end(0, "the archive has no gap")
