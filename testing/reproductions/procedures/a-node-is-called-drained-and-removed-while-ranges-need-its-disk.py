#!/usr/bin/env python3
# A failing host is being drained. Partway it restarts without its volume, and so runs on an empty folder. Then another
# node's disk dies. `tessera status` now lists the first node as "drained", with 0 ranges, and `tessera node remove` takes
# it without --force or a warning: "n3 was removed, and its data folder can be deleted". But its sound disk still held
# ranges that have no majority without it. Started on that disk, the node exits with 77. Those ranges never serve again,
# although only one disk of three was lost. `node disown` in the same state is refused unless it is forced.
#
# Promise 41: a removed node holds nothing. Promises 47 (`status` tells the truth) and 1. The limit of promise 15 says that a
# removal ends the right to come back, but `node remove --help` is only for "a node that was drained or disowned", and
# crates/map/src/change/majority.rs says that only a forced disowning gives up a disk that a range needs.
#
# Cause: `Draft::remove` (crates/map/src/change/members.rs) and `NodeStatus::of` (crates/tessera/src/status.rs) count only
# the ranges of the name's newest member, whereas `node drain` counts those of its former selves too. `revoke` then calls
# `void_name`, which ends their right to rejoin, and `Map::losses` has no case for `Change::Revoke`.
#
# A fix: have `losses` cover the former selves that a removal gives up, and count their ranges in `status`.
#
# CONTROL=1 leaves the removal out.
import os
import time

import tessera as kv
from fleet import CONTROL, Node, background, found, must, not_staged, say, status, tessera, until, verdict

n1, n2, n3 = found("abc", "--ranges", 1)
must("settings", "--copy-rate", "100KiB")  # In place of a large range.
with kv.Client(n1.addr) as client:
    for number in range(20):
        client.put(f"acct/{number}/papers", os.urandom(1 << 20))
must("put", "acct/1/balance", 100)
n4 = Node(4, "c").start()
if not n4.await_ready():
    not_staged("the successor has not joined")
background("node", "drain", "n3", log="drain")


def listed():
    return next(it for it in status("--probe", via=[n1])["nodes"] if it["name"] == "n3")


def system():
    return status(via=[n1])["ranges"][-1]


if not until(lambda: "n3" not in system()["replicas"] and not system()["moving"], 60):
    not_staged("the drain does not begin")

n3.kill()
volume, n3.folder = n3.folder, n3.folder + "-unmounted"
n3.start()
if not until(lambda: "lost disk" in must("status", via=[n1]), 60):
    not_staged("the node has not joined on the empty folder")
n2.kill()
n2.wipe()
time.sleep(3)
print(must("status", via=[n1]))
state = listed()["state"]
if not CONTROL:
    say("`tessera node remove n3` ->", *tessera("node", "remove", "n3", via=[n1]))

must("settings", "--copy-rate", "256MiB", via=[n1])
n3.kill()
n3.folder = volume
n3.start()
serves = until(lambda: tessera("get", "acct/1/balance", via=[n1, n4]) == (0, "100"), 45)
verdict(
    not serves,
    f"n3 was shown as {state}; on its own disk it {'runs' if n3.runs else f'exits with {n3.process.poll()}'}, "
    f"and the balance {'is there' if serves else 'cannot be read'}",
)
