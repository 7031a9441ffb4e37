#!/usr/bin/env python3
"""Range 1 is on n1 n2 n3, and range 2 on n3 n4 n5. n4 and n5 freeze, and a few transfers between the ranges are left in
doubt. Range 1 goes on taking other writes, which cannot be shipped yet, so its holders park their logs in the bucket,
as designed. After 105 s the two nodes wake, and the transfers end. The bucket, behind 500 Mbit/s, is never away. No
node restarts, and no replica of range 1 takes a copy.

While the holders read the parked files back, new writes fill the other half of the log's budget. Each holder then drops
all its remaining parked files, although that frees next to nothing on its disk, and deletes them from the bucket. The
archive has a gap for good.

`--disk-quota` shrinks the budget from 8 GiB to about 135 MB. The gap opens if parked bytes / speed of catching up x
rate of writes exceeds half the budget. With 8 GiB, 5 MB/s of writes and 50 MB/s, that is an outage of 2.4 hours.

What must happen: a range without a majority, or a stuck transaction, leaves no gap in the archive, unless that lasts
for about two weeks (promise 85; docs/backup.md, When the archive is away).

Cause: `Segments::next_to_park` (crates/changelog/src/segments.rs) parks only what an *unresolved* span holds, so
parking ends the moment that the range is resolved. But the files on the disk lie behind all the parked ones, and
`trim` frees none until all those are shipped. `Segments::shed` then drops from the oldest end. A fix: go on parking for
as long as any segment is parked.

CONTROL=1 stops the writers as the two nodes wake.
"""

import glob
import os
import signal
import threading
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, run
from bucket import Bucket
from tessera import Client, Transaction, Unknown

WRITTEN, VALUE, WRITERS, OUTAGE = 5e6, 50_000, 10, int(os.environ.get("OUTAGE", 105))
bucket, files = Bucket(f"{FOLDER}/s3", 62.5e6), f"{FOLDER}/s3/backups/ledger"
fleet = Fleet(
    5,
    flags=["--block-cache", "32MiB", "--disk-quota", os.environ.get("QUOTA", "200MiB")],
    archives="s3://backups",
)
must(fleet.run("init", "--ranges", 1, "--split-at", "b"))
must(fleet.run("settings", "--autopilot", "paused"))
for one, wanted in zip(fleet.ranges(), [{"n1", "n2", "n3"}, {"n3", "n4", "n5"}], strict=False):
    for old, new in zip(set(one["replicas"]) - wanted, wanted - set(one["replicas"]), strict=False):
        must(fleet.run("range", "move", one["id"], "--from", old, "--to", new))
must(fleet.run("backup", "start", "--to", "s3://backups/ledger", "--tick", "50ms"))
fleet.addr = "127.0.0.1:7401,127.0.0.1:7411,127.0.0.1:7421"
client, sent, is_over = Client(fleet.addr.split(",")), [], threading.Event()


def write(place):
    for number in range(10_000):
        if is_over.wait(max(0, began + (number * WRITERS + place) * VALUE / WRITTEN - time.time())):
            return
        try:
            client.put(f"a/{place}", os.urandom(VALUE))
            sent.append(VALUE)
        except Exception:
            pass


def megabytes(pattern):
    try:
        return sum(map(os.path.getsize, glob.glob(pattern))) // 10**6
    except OSError:
        return megabytes(pattern)


def watch(seconds):
    time.sleep(seconds)
    logs = [megabytes(f"{FOLDER}/n{n}/current/store/changelog/*") for n in (1, 2, 3)]
    print(
        f"{time.time() - began:4.0f} s: {sum(sent) // 10**6} MB confirmed, logs of {logs} MB, {megabytes(f'{files}/parked/*')} MB parked",
        flush=True,
    )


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
else:
    end(2, "no transfer was left in doubt")
print(len(unknown), "transfers are in doubt")
began = time.time()
for place in range(WRITERS):
    threading.Thread(target=write, args=[place], daemon=True).start()
for _ in range(OUTAGE // 15):
    watch(15)
if not megabytes(f"{files}/parked/*"):
    end(2, "nothing was parked")
if CONTROL:
    is_over.set()
print("n4 and n5 wake at", time.time_ns())
signal_both(signal.SIGCONT)
for _ in range(10):
    watch(3)
is_over.set()
fleet.now(timeout=60)
time.sleep(5)
verified = run("backup", "verify", "--from", f"file://{files}")
print(verified.stdout.strip())
if "lacks the writes" in verified.stdout:
    end(1, f"a transaction that was stuck for {OUTAGE} s has left a gap in the archive")
must(verified)
end(0, "the archive has no gap")
