#!/usr/bin/env python3
"""A transfer is in doubt for longer than `--keep`, while its range takes other writes, so the range's holders park their logs in the
bucket. The doubt ends, and they begin to ship what they have parked. The regular `backup prune` runs meanwhile, succeeds, and
deletes the parked files that they have yet to read. The archive gets a gap for good, and times well within `--keep` can never be
restored. No node restarts, and the bucket is never away.

It is scaled down by `--keep 30s`, `--disk-quota` (to park early) and `--copy-rate` (for frequent bases).

What must happen: `prune` deletes only what no time within `--keep` needs, and a stuck transaction leaves no gap for about two weeks
(docs/backup.md, Look after the archive).

Cause: `Archive::prune` (crates/archive/src/prune.rs) takes all that is parked before its bound for shipped, since that lies before the
newest restorable time. But as soon as the range is resolved it gets a new base, far ahead of its slices. If the range is idle just then,
that base needs no slice, and makes its moment the newest restorable time. The bound then comes from another range's bases. A fix:
`prune_parked` should spare every file from the first break in any keys' slices on.

CONTROL=1 prunes once the archive has caught up.
"""

import glob
import os
import signal
import threading
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, run
from bucket import Bucket
from tessera import Client, Transaction, Unknown

KEEP, bucket, files = 30, Bucket(f"{FOLDER}/s3", 1e9), f"{FOLDER}/s3/backups/ledger"
fleet = Fleet(8, flags=["--block-cache", "32MiB", "--disk-quota", "200MiB"], archives="s3://backups")
must(fleet.run("init", "--ranges", 1, "--split-at", "b", "--split-at", "c"))
must(fleet.run("settings", "--autopilot", "paused"))
for one, wanted in zip(
    fleet.ranges(), [{"n1", "n2", "n3"}, {"n3", "n4", "n5"}, {"n6", "n7", "n8"}], strict=False
):
    for old, new in zip(set(one["replicas"]) - wanted, wanted - set(one["replicas"]), strict=False):
        must(fleet.run("range", "move", one["id"], "--from", old, "--to", new))
must(fleet.run("settings", "--copy-rate", "1MiB"))
must(fleet.run("backup", "start", "--to", "s3://backups/ledger"))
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


def prune():
    before, newest = (
        parked(),
        run("export", "--from", f"file://{files}", "--prefix", "b").stderr.splitlines()[0],
    )
    print(f"The newest restorable time is {newest.split(', ')[-1].rstrip(')')}.", end=" ")
    print(
        must(run("backup", "prune", "--from", f"file://{files}", "--keep", f"{KEEP}s")).strip(),
        f"Of {before} parked files, {parked()} are left",
    )
    return time.time_ns() - (KEEP - 2) * 10**9


for _ in range(10):
    unknown = []
    threads = [
        threading.Thread(target=transfer, args=[place, time.time() + 1.2, unknown]) for place in range(8)
    ]
    [it.start() for it in threads], time.sleep(1), signal_both(signal.SIGSTOP), [it.join() for it in threads]
    if unknown:
        break
    signal_both(signal.SIGCONT), time.sleep(1)
for _written in range(2000):
    if parked() >= 180:
        break
    client.put("a/large", os.urandom(100_000)), client.put("c/other", os.urandom(20_000))
    time.sleep(0.03)
else:
    end(2, "too little was parked")
client.put("a/large", "small")
bucket.up.rate = bucket.down.rate = 25e6
signal_both(signal.SIGCONT)
if CONTROL:
    fleet.now(timeout=100), time.sleep(30)
    print(must(run("backup", "verify", "--from", f"file://{files}")).strip())
woke = time.time()
while (kept := prune()) and parked() and time.time() < woke + KEEP - 5:
    time.sleep(1)
fleet.now(timeout=100), time.sleep(20)
print(run("backup", "verify", "--from", f"file://{files}").stdout.strip()[-1200:])
exported = run("export", "--from", f"file://{files}", "--at", kept)
print(exported.stderr.strip())
if "lacks the writes" in exported.stderr:
    end(1, f"a time that was {KEEP - 2} s old at the last `prune --keep {KEEP}s` can never be restored")
must(exported)
end(0, "the oldest time that was to be kept can be exported")
