#!/usr/bin/env python3
"""Range 1 is on n1 n2 n3, and range 2 on n3 n4 n5. n4 and n5 freeze, and a transfer between the ranges is left in doubt. Range 1
takes other writes, so its holders park their logs in the archive. On each of them one single read of a sound file has a flipped
bit. Then the two nodes wake. No node restarts, and the archive is never away.

What must happen: a file counts as damaged only "once it has given the same wrong bytes for 30 seconds", and a stuck transaction
leaves no gap (docs/backup.md; promises 72 and 73).

What happens: the wrong bytes are parked, and the sound file is deleted. Nothing more can be restored, and `status` blames the
archive. No sound copy of those writes is left.

Cause: `Changelog::next_to_park` (crates/changelog/src/lib.rs) reads the file once, and checks none of its bodies' checksums,
although it has them in memory. `note_parked` then deletes it.

WAIT=500 waits longer than 30 s. CONTROL=1 has no wrong read.
"""

import os
import signal
import threading
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, run
from tessera import Client, Transaction, Unknown
from wrong_reads import log_of, wrong_reads

URL, HOLDERS, WAIT = f"file://{FOLDER}/archive", ("n1", "n2", "n3"), int(os.environ.get("WAIT", 30))
disk = wrong_reads("*/changelog/1.bodies", "bit", 0 if CONTROL else 1)
fleet = Fleet(5, flags=["--small", "--disk-quota", "64MiB"], wrap=lambda _: disk)
must(fleet.run("init", "--ranges", 1, "--split-at", "b"))
must(fleet.run("settings", "--autopilot", "paused"))
for one, wanted in zip(fleet.ranges(), [set(HOLDERS), {"n3", "n4", "n5"}], strict=False):
    for old, new in zip(set(one["replicas"]) - wanted, wanted - set(one["replicas"]), strict=False):
        must(fleet.run("range", "move", one["id"], "--from", old, "--to", new))
must(fleet.run("backup", "start", "--to", URL))
client = Client(fleet.addr.split(",")[:3])


def transfer(place, limit, unknown):
    while time.time() < limit:
        try:
            client.transact(Transaction().add(f"alice{place}", -1).add(f"bob{place}", 1), timeout=2)
        except Exception as error:
            return unknown.extend([error] * isinstance(error, Unknown))


def signal_both(how):
    for name in ("n4", "n5"):
        fleet.processes[name].send_signal(how)


def has_parked(name):
    files = os.listdir(f"{FOLDER}/{name}/current/store/changelog")
    return "1.heads" in files and "1.bodies" not in files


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
deadline = time.time() + 60
while not all(map(has_parked, HOLDERS)):
    if time.time() > deadline:
        end(2, "the logs were not parked")
    client.put("a/filler", os.urandom(60_000))
    time.sleep(0.02)
print("wrong reads:", [log_of(name).count("WRONG READ") for name in HOLDERS])
signal_both(signal.SIGCONT)
now = fleet.run("backup", "now", timeout=WAIT)
print("backup now:", now.returncode, now.stderr[-300:], fleet.run("status").stdout)
deadline = time.time() + 10
while (verified := run("backup", "verify", "--from", URL)).returncode and time.time() < deadline:
    time.sleep(3)
print(verified.stdout, verified.stderr)
if verified.returncode or (now.returncode is None and "parked" in now.stderr):
    end(1, "one wrong read on each holder keeps confirmed writes out of the archive")
must(now)
end(0, "the archive is whole")
