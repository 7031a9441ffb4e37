#!/usr/bin/env python3
"""A backup runs, and so does `tessera bench transfer --skew merchant`, whose adds are quiet, as the guide says. The
merchant is in range 1, on n1 n2 n3. Some payers are in range 2, on n4 n5 n6. n4 and n5 are killed, which leaves some
payments in doubt. The merchant's other payments pass those, as designed. After 90 s the load ends, and the two nodes
start again.

Within seconds each replica of range 1, which had no fault, grows by gigabytes as it makes the next slice. It needs
about ten bytes for each pair of an add in doubt and an add that has passed it, so the need grows with the outage,
without a bound. The script ends the nodes itself, once they have grown by a gigabyte.

What must happen: once the faults end, everything goes on by itself (promise 12). A node keeps within its memory (124),
and a stuck transaction costs the backup only time (85).

Cause: `Slicer::take` (crates/changelog/src/slice.rs) calls `Lines::add` for every such pair, and `Lines::add`
(lines.rs) appends the corrected sum to its buffer each time. An order's limit on bytes does not help, because the slice
with the late adds must read all the log up to where they were applied. A fix: keep one running sum for each key, and
write each line's value once, in `finish`.

CONTROL=1 has the same load and faults, with no backup. CONTROL=calm has the backup, but pauses the load while the
nodes are killed, so that little is in doubt.
"""

import os
import re
import signal
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, run, spawn

SECONDS, GROWTH_MAX, IS_CALM = int(os.environ.get("OUTAGE", 90)), 1000, os.environ.get("CONTROL") == "calm"
HOLDERS, HAS_BACKUP = ("n1", "n2", "n3"), IS_CALM or not CONTROL
fleet = Fleet(6, flags=["--block-cache", "32MiB", "--write-buffer", "32MiB"])
must(fleet.run("init", "--ranges", 1, "--split-at", "acct/50000000"))
must(fleet.run("settings", "--autopilot", "paused"))
for one, wanted in zip(fleet.ranges(), [set(HOLDERS), {"n4", "n5", "n6"}], strict=False):
    for old, new in zip(set(one["replicas"]) - wanted, wanted - set(one["replicas"]), strict=False):
        must(fleet.run("range", "move", one["id"], "--from", old, "--to", new))
if HAS_BACKUP:
    must(fleet.run("backup", "start", "--to", f"file://{FOLDER}/archive"))
fleet.addr = "127.0.0.1:7401,127.0.0.1:7411,127.0.0.1:7421"


def megabytes():
    def status(name):
        return open(f"/proc/{fleet.processes[name].pid}/status").read()

    return [int((re.findall(r"RssAnon:\s*(\d+)", status(name)) or [0])[0]) // 1000 for name in HOLDERS]


def watch(limit):
    """Kills each replica that passes the limit, as its control group would."""
    most = megabytes()
    for _ in range(250):
        time.sleep(0.1)
        most = list(map(max, most, megabytes()))
        [
            fleet.processes[name].kill()
            for name, size in zip(HOLDERS, megabytes(), strict=False)
            if size > limit
        ]
        if min(most) > limit:
            break
    return most


flags = f"--addr {fleet.addr} --any-cluster --accounts 50000 --skew merchant --row-bytes 1 --rate 40000 --seconds 300"
with open(f"{FOLDER}/bench", "w") as log:
    bench = spawn(["tessera", "bench", "transfer", *flags.split()], stdout=log, stderr=log)
time.sleep(6)
fleet.stop("n4")
time.sleep(1)
if IS_CALM:
    bench.send_signal(signal.SIGSTOP), time.sleep(1)
fleet.stop("n5")
if IS_CALM:
    [run("get", "acct/9", "--addr", address, timeout=1) for address in fleet.addr.split(",")]
    bench.send_signal(signal.SIGCONT)
time.sleep(SECONDS)
bench.kill(), bench.wait()
print("the load:", open(f"{FOLDER}/bench").read().splitlines()[-1])
print(fleet.run("explain", "--limit", 5000).stdout.count("\n  attempt "), "attempts are stuck")
limit = max(megabytes()) + GROWTH_MAX
print("n4 and n5 start; the replicas of range 1 have", megabytes(), "MB")
fleet.start("n4"), fleet.start("n5")
print("they have then had up to", most := watch(limit), "MB")
if max(most) > limit:
    if min(most) > limit:
        [fleet.stop(name) for name in HOLDERS], [fleet.start(name) for name in HOLDERS]
        print("and after a restart, with no load, up to", watch(limit), "MB")
    end(1, "replicas of the range that had no fault have grown by over a gigabyte")
if HAS_BACKUP:
    fleet.now(timeout=100)
end(0, "the nodes have kept within their memory")
