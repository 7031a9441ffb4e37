#!/usr/bin/env python3
"""A cluster of 0.8.0 is being upgraded, and is not finalized. A machine fails before its turn. Its node is disowned, and started
empty at a new address, as docs/operations.md says. It still has 0.8.0 there, or is rolled back to it. During the refill another
node is down, so the first machine is mended, and its disk is taken back with the command that `tessera status` gives.

What must happen: until `finalize`, "the nodes write only what the older release reads", and both releases serve together
(promise 62). Once the faults end, the map comes to rest (promise 12).

What happens: the two disks take the node's name from each other, with several epochs a second, for as long as both run. Each is
a lost member half of the time, and moves to the node are turned back "because it did not answer".

The cause is new in 0.9.0. `Draft::join` (crates/map/src/change/members.rs) lets a former member at another address keep its
right to rejoin from version 8 on, where it should be 9. `Addresses::replacement_may_run` of 0.8.0 takes it for granted that a
lost member which has not moved shares its successor's address, so each of the two asks to return at once.

TESSERA_OLD names the build of 9552655c, or that of 83d66be6 beside it. CONTROL=1 runs both disks on this release.
"""

import copy
import os
import re
import time

import tessera as kv
from fleet import CONTROL, NEW, OLD, found, must, not_staged, say, status, tessera, until, verdict

OLD = OLD and OLD.replace("83d66be6", "9552655c")
if not OLD:
    not_staged("TESSERA_OLD is not set")
splits = (f"--split-at={key}" for key in "bcdefgh")
survivor, mover, absent = found("abc", "--ranges", 1, *splits, program=OLD)
for node in survivor, absent:
    node.stop()
    node.program = NEW
    node.start().await_ready()
must("settings", "--copy-rate", "100KiB")  # In place of large ranges.


def fill(keys):
    with kv.Client(survivor.addr) as client:
        for key in keys:
            for number in range(6):
                client.put(f"{key}/papers/{number}", os.urandom(1 << 20))


fill("gh")
mover.kill()
mover.program = NEW if CONTROL else OLD
say(must("node", "disown", mover.name))
successor = copy.copy(mover)
successor.folder, successor.anchors, successor.slot = f"{mover.folder}-new", f"{mover.anchors}-new", 12
successor.start()
if not until(lambda: successor.addr in must("status"), 30):
    not_staged("the successor has not joined")
time.sleep(5)
fill("abcdef")  # These have moved by now, so each disk has large ranges.
absent.kill()
mover.start()


def is_taken_back():
    for advice in re.findall(r"`tessera (node trust [^`]*)`", must("status", via=[survivor])):
        say(advice, "->", *tessera(*advice.split(), via=[survivor]))
    return tessera("txn", *(f"add {key}/balance 1" for key in "abcdefgh"))[0] == 0


if not until(is_taken_back, 30):
    say("the old disk was not taken back")
absent.start().await_ready()
time.sleep(5)
first, places = status(via=[survivor])["epoch"], []
for _ in range(50):
    places.append(successor.addr in must("status", via=[survivor]))
    time.sleep(0.2)
swaps = sum(places[index] != places[index + 1] for index in range(len(places) - 1))
epochs = status(via=[survivor])["epoch"] - first
verdict(swaps > 3, f"with all machines up, {mover.name} changed its disk {swaps} times in {epochs} epochs")
