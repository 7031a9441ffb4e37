#!/usr/bin/env python3
"""A transfer is in doubt while its range takes other writes, so the range's holders park their logs in the bucket. As the doubt ends,
the gateway in front of the bucket answers one read in three with a plain "404 page not found", for 20 s, as when one of its
replicas has lost its route. No object is missing. Each holder in turn takes its parked log for lost, drops it, and deletes the files
from the bucket. The archive has a gap for good, and the nodes' logs say to check the disk.

What must happen: a stuck transaction leaves no gap, and writes are shipped when the archive is back (docs/backup.md, When the
archive is away; docs/promises.md, promise 13).

Cause: `Archive::read_parked` (crates/archive/src/parked.rs) believes one 404 if the next request finds the label, and
`Segments::lose` (crates/changelog/src/segments.rs) then drops all up to that file. A fix: believe only `NoSuchKey`, and only if a listing
lacks the file too, for some minutes.

`--disk-quota` makes the nodes park early. CONTROL=1 answers 503 instead.
"""

import glob
import os
import random
import signal
import threading
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, run
from bucket import Bucket, Handler
from tessera import Client, Transaction, Unknown

bucket, files, broken_until = Bucket(f"{FOLDER}/s3", 1e9), f"{FOLDER}/s3/backups/ledger", 0
Handler.do_GET = Handler.do_HEAD = lambda self: (
    self.answer(503 if CONTROL else 404, "page not found")
    if time.time() < broken_until and random.random() < 1 / 3
    else self.serve()
)
fleet = Fleet(5, flags=["--block-cache", "32MiB", "--disk-quota", "200MiB"], archives="s3://backups")
must(fleet.run("init", "--ranges", 1, "--split-at", "b"))
must(fleet.run("settings", "--autopilot", "paused"))
for one, wanted in zip(fleet.ranges(), [{"n1", "n2", "n3"}, {"n3", "n4", "n5"}], strict=False):
    for old, new in zip(set(one["replicas"]) - wanted, wanted - set(one["replicas"]), strict=False):
        must(fleet.run("range", "move", one["id"], "--from", old, "--to", new))
must(fleet.run("backup", "start", "--to", "s3://backups/ledger", "--tick", "200ms"))
fleet.addr = "127.0.0.1:7401,127.0.0.1:7411,127.0.0.1:7421"
client, parked = Client(fleet.addr), lambda: len(glob.glob(f"{files}/parked/*"))


def transfer(place, until, unknown):
    while time.time() < until:
        try:
            client.transact(Transaction().add(f"alice{place}", -1).add(f"bob{place}", 1), timeout=2)
        except Exception as error:
            return unknown.extend([error] * isinstance(error, Unknown))


def signal_both(how):
    for name in ("n4", "n5"):
        fleet.processes[name].send_signal(how)


for _ in range(10):
    unknown = []
    threads = [
        threading.Thread(target=transfer, args=[place, time.time() + 1.2, unknown]) for place in range(8)
    ]
    [it.start() for it in threads], time.sleep(1), signal_both(signal.SIGSTOP), [it.join() for it in threads]
    if unknown:
        break
    signal_both(signal.SIGCONT), time.sleep(1)
for written in range(1500):  # noqa: B007 (it is read after the loop)
    if parked() >= 90:
        break
    client.put("a/large", os.urandom(100_000))
    time.sleep(0.02)
else:
    end(2, "too little was parked")
print(f"{written} writes are confirmed, and {parked()} files are parked")
broken_until = time.time() + 20
signal_both(signal.SIGCONT)
time.sleep(25), fleet.now(), time.sleep(10)
verified = run("backup", "verify", "--from", f"file://{files}")
print(verified.stdout.strip()[:900])
print(
    parked(),
    "files are left parked;",
    [open(f"{FOLDER}/n{n}.log").read().count("the change log is damaged") for n in (1, 2, 3)],
    "times the holders called their logs damaged",
)
if "lacks the writes" in verified.stdout:
    end(1, "20 s of failed reads have left a lasting gap in the archive")
must(verified)
end(0, "the archive has no gap")
