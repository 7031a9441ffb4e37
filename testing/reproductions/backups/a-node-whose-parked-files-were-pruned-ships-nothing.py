#!/usr/bin/env python3
"""Range 1 is on n1 n2 n3, and range 2 on n3 n4 n5. n4 and n5 freeze, and a transfer between the ranges is left in doubt. Range 1
takes other writes, so its holders park their logs in the archive. n1 is killed, the two nodes wake, and n2 and n3 ship the
backlog. Range 1 moves from n1 to n4, as a repair would move it. The archive is pruned. Then n1 starts again, is drained, and
is to be removed. The archive is whole, and never away.

What must happen: n1 has no write that the archive lacks, so it is removed, and `backup stop` succeeds (docs/promises.md, 14;
docs/backup.md, When the archive is away).

What happens: `status` says that n1 cannot write to the archive, and both commands are refused for its unshipped writes.

The cause: the prune rightly deletes the files that n1 has parked. But nobody tells n1 that their times are archived, since it no
longer holds the range. Each of its orders begins with the oldest of them, and fails. `Doubt::grow` (crates/changelog/src/doubt.rs)
waits for five minutes, and `Segments::lose` then gives up only the segments up to that one.

CONTROL=1 leaves the prune out.
"""

import glob
import json
import os
import signal
import threading
import time

from power_cuts import CONTROL, FOLDER, Fleet, end, must, run, until
from tessera import Client, Transaction, Unknown

URL = f"file://{FOLDER}/archive"
fleet = Fleet(5, flags=["--small", "--archives", URL, "--disk-quota", "64MiB"], mib=200)
must(fleet.run("init", "--ranges", 1, "--split-at", "b"))
must(fleet.run("settings", "--autopilot", "paused"))
ranges = json.loads(must(fleet.run("status", "--json")))["ranges"]
for one, wanted in zip(ranges, [{"n1", "n2", "n3"}, {"n3", "n4", "n5"}], strict=False):
    for old, new in zip(set(one["replicas"]) - wanted, wanted - set(one["replicas"]), strict=False):
        must(fleet.run("range", "move", one["id"], "--from", old, "--to", new))
must(fleet.run("backup", "start", "--to", URL))
client = Client([node.addr for node in fleet[:3]])


def transfer(place, limit, unknown):
    while time.time() < limit:
        try:
            client.transact(Transaction().add(f"alice{place}", -1).add(f"bob{place}", 1), timeout=2)
        except Exception as error:
            return unknown.extend([error] * isinstance(error, Unknown))


def signal_both(how):
    for node in fleet[3:]:
        node.process.send_signal(how)


def parked():
    return len(glob.glob(f"{FOLDER}/archive/parked/*"))


def heads_alone():
    heads = (glob.glob(f"{node.disk.place}/data/current/store/changelog/*.heads") for node in fleet[:3])
    return [sum(not os.path.exists(name.replace(".heads", ".bodies")) for name in names) for names in heads]


def fills_the_logs():
    client.put("a/filler", os.urandom(60_000))
    return min(heads_alone()) >= 3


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
if not until(fills_the_logs, 60, 0.02):
    end(2, "the logs were not parked")
time.sleep(3)
print(parked(), "files are parked")
fleet[0].stop()
signal_both(signal.SIGCONT)
time.sleep(2)
must(fleet.run("range", "move", ranges[0]["id"], "--from", "n1", "--to", "n4"))
must(fleet.run("backup", "now", "--base"))
time.sleep(3)
if not CONTROL:
    must(run("backup", "prune", "--from", URL, "--keep", "1s"))
    if parked():
        end(2, "the prune has left parked files")
must(run("backup", "verify", "--from", URL))
fleet[0].start()
fleet[0].is_ready()
must(fleet.run("node", "drain", "n1"))
if until(lambda: fleet.run("node", "remove", "n1").returncode == 0, 20, 2):
    end(0, "the node was removed")
print(fleet.run("node", "remove", "n1").stderr, fleet.run("status").stdout)
stopped = fleet.run("backup", "stop")
end(1, f"the archive is whole, but n1 cannot be removed, and `backup stop` ends with {stopped.returncode}")
