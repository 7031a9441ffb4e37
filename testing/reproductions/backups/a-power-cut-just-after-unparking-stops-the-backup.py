#!/usr/bin/env python3
"""Range 1 is on n1 n2 n3, and range 2 on n3 n4 n5. n4 and n5 freeze, and a transfer between the ranges is left in doubt. Range 1
takes other writes, so its holders park their logs in the archive. The two nodes wake, the backlog is shipped, and the holders
delete their parked files. Just then all machines lose power, and start again. The archive is never away, and loses nothing.

What must happen: the backup goes on. Power cuts leave no gap, and once the faults end everything goes on by itself
(docs/promises.md, 7 and 13).

What happens: range 1 ships nothing, so no later payment can be restored. With three or four parked files on each node, that still
held after twelve minutes, and all three had raised a false alarm of dropped writes.

The cause: `Segments::trim` (crates/changelog/src/segments.rs) removes the heads of shipped segments without syncing the folder,
and `parking::step` (crates/node/src/shipping/parking.rs) then deletes their bodies from the archive. The cut brings the heads
back. Nobody remembers what is archived, so each order begins with those segments, and fails on the missing files.

CONTROL=1 syncs the disks just before the cut.
"""

import glob
import json
import os
import signal
import threading
import time

from power_cuts import CONTROL, FOLDER, Fleet, end, must, power_cut, shell, until
from tessera import Client, Transaction, Unknown

URL = f"file://{FOLDER}/archive"
fleet = Fleet(5, flags=["--small", "--archives", URL, "--disk-quota", "64MiB"], mib=200)
# As long as xfs waits by default, so that the cut does not race with the file system's timer.
for node in fleet:
    shell("mount", "-o", "remount,commit=30", node.disk.place)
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
signal_both(signal.SIGCONT)
if not until(lambda: not parked(), 30, 0.005):
    end(2, "the parked files were not deleted")
if CONTROL:
    shell("sync", "-f", *(node.disk.place for node in fleet))
power_cut(fleet)
print("heads without bodies after the cut:", heads_alone())
fleet.start()
if not all(node.is_ready() for node in fleet):
    end(2, "a node is not ready")
client.put("a/paid", b"1")
began = time.time()
done = fleet.run("backup", "now", timeout=30)
if done.returncode != 0:
    print(fleet.run("status").stdout)
    end(1, f"a payment is not in the archive {time.time() - began:.0f} s after all nodes are ready again")
end(0, f"the backup went on after {time.time() - began:.0f} s")
