#!/usr/bin/env python3
# A node's machine fails. It is disowned, and started empty at a new address, as docs/operations.md says. During the refill a
# second node's disk dies. The first machine is mended, its disk is taken back with the command that `tessera status` gives,
# and the range serves again. The dead disk is disowned by force and replaced, as in "A node has two disks". Now every machine
# runs, but the range is never repaired, and stays on two disks. `status` has no alarm, and says that "a majority of the range's
# replicas is not up; start them again", while that range commits. Nothing says that the successor must be stopped.
#
# Promises 12 (once the faults end, every move ends), 41 (a node on an empty disk is refilled) and 47 (`status` tells the truth).
#
# Cause: a lost member does not ask for its name back while its successor runs (`Addresses::replacement_may_run`), so it votes
# but stays lost. `Ledger::open` (crates/map/src/placement/ledger.rs) never counts a lost member as up, so `check_movable`
# finds no majority. Before the two could run at once, a disk that ran always became present again.
#
# CONTROL=1 stops the successor at the end, so that the two do not run side by side.
import copy
import os
import re
import time

import tessera as kv
from fleet import CONTROL, found, must, not_staged, say, status, tessera, until, verdict

survivor, mover, victim = found("abc", "--ranges", 1, *(f"--split-at={key}" for key in "bcdefgh"))
must("settings", "--copy-rate", "100KiB")  # In place of large ranges.
with kv.Client(survivor.addr) as client:
    for key in "abcdefgh":
        client.put(f"{key}/balance", "100")
        for number in range(4):
            client.put(f"{key}/papers/{number}", os.urandom(1 << 20))

mover.kill()
say(must("node", "disown", mover.name))
successor = copy.copy(mover)
successor.folder, successor.anchors, successor.slot = f"{mover.folder}-new", f"{mover.anchors}-new", 12
successor.start()
if not until(lambda: successor.addr in must("status"), 30):
    not_staged("the successor has not joined")
time.sleep(3)
victim.kill()
victim.wipe()
mover.start()


def commits():
    return tessera("txn", *(f"add {key}/balance 1" for key in "abcdefgh"))[0] == 0


def is_taken_back():
    for advice in re.findall(r"`tessera (node trust [^`]*)`", must("status", via=[survivor])):
        say(advice, "->", *tessera(*advice.split(), via=[survivor]))
    return commits()


if not until(is_taken_back, 45):
    not_staged("the old disk was not taken back")
say(must("node", "disown", victim.name, "--force"))
victim.start()
must("settings", "--copy-rate", "256MiB")
time.sleep(5)
if CONTROL:
    successor.kill()
is_repaired = until(lambda: not status()["moves"], 30)
if not is_repaired:
    print(must("status"))
    if not commits():
        not_staged("the ranges have lost their majority")
verdict(not is_repaired, f"all ranges commit, and they are {'' if is_repaired else 'not '}repaired")
