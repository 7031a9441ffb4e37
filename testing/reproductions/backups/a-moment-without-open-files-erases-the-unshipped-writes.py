#!/usr/bin/env python3
"""The archive is away for a while, and payments go on. Each of three nodes in turn cannot open a file for one second.
Once is usually enough, but a node may end before its change log is touched, so there are three rounds.

What must happen: "Each node keeps unshipped writes in a log on its disk, and ships them when the archive is back. It drops the
oldest when that log passes 8 GiB, or when the disk needs the room" (docs/backup.md; docs/promises.md, 13). A node may end for a
lack of open files, and is then started again. No disk is lost, damaged or full here, so the archive must have no gap.

What happens: each node deletes its whole change log, with one warning, and mostly goes on serving. The archive has a gap over the whole
outage, so those times cannot be restored and the feed's consumers must begin again.

The cause: `Changelog::change` (crates/changelog/src/lib.rs) meets any error with `shed(.., 0)`. `LogFolder`
(crates/store/src/changelog.rs) opens a file for every append and sync, so it is the first to meet EMFILE or ENFILE, while
deleting takes no descriptor. `Segments::lose` does the same for a read that fails.

A fix: keep the frame in memory and try again, or at least keep the synced segments. CONTROL=1 leaves the limit alone.
"""

import contextlib
import os
import resource
import threading
import time

from power_cuts import CONTROL, FOLDER, Fleet, end, must, run
from tessera import Client, Transaction

URL = f"file://{FOLDER}/mount/archive"
os.mkdir(f"{FOLDER}/mount")
fleet = Fleet(3, flags=["--small", "--archives", URL])
must(fleet.run("init", "--ranges", 1))
must(fleet.run("backup", "start", "--to", URL))
client, stops = Client(fleet.addr.split(",")), threading.Event()


def pay():
    while not stops.wait(0.02):
        with contextlib.suppress(Exception):
            client.transact(Transaction().add("acct/1", -1).add("acct/2", 1))


(payer := threading.Thread(target=pay, daemon=True)).start()
time.sleep(2)
os.rename(f"{FOLDER}/mount", f"{FOLDER}/away"), open(f"{FOLDER}/mount", "w").close()
time.sleep(10)
for node in [*fleet] * 3:
    if not CONTROL:
        usual = resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE, (3, usual[1]))
        time.sleep(1.2)
        if node.process.poll() is None:
            resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE, usual)
    time.sleep(2)
    if node.process.poll() is not None:
        print(f"{node.name} ended with {node.process.poll()}, and is started again")
        node.start()
    node.is_ready() or end(2, f"{node.name} is not ready")
    print(node.name, *[line.strip() for line in open(node.log) if "change log" in line][:1])
os.remove(f"{FOLDER}/mount"), os.rename(f"{FOLDER}/away", f"{FOLDER}/mount")
stops.set(), payer.join()
must(fleet.run("backup", "now", timeout=150))
verified = run("backup", "verify", "--from", URL)
print((verified.stdout + verified.stderr).strip())
end(
    *(
        (0, "the archive has no gap")
        if verified.returncode == 0
        else (1, "the archive has a gap, though no disk was lost or full")
    )
)
