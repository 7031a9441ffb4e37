#!/usr/bin/env python3
# A node's machine fails. The operator moves the node as docs/operations.md says ("To move a node that has also lost its disk,
# run `tessera node disown NAME` first"), without --force. Before its range has been refilled, another node's disk dies, so the
# range needs the first disk, and `tessera status` says so. Then the empty node starts at its new address. Its joining, by
# itself and without a word, ends the old disk's right to come back. That disk turns out to be sound, but a node that is
# started on it sets it aside, and offers no label by which to take it back. The range never serves again, although only one
# of its three disks was lost. At the same address, the same steps bring the range back.
#
# Promise 15 (docs/internals, R16 and R18): nothing automatic gives up a disk that a range needs, and a disk that was given up
# can come back while its member holds a range. Only `disown --force` and a removal end that right. Promise 1.
#
# Cause: `Draft::join` (crates/map/src/change/members.rs) keeps the right of a former self only if its peer address is the
# candidate's. That dates from when no member could change its address. And `Map::losses` (change/majority.rs) checks
# majorities only for a namesake that is present, so this join is never refused.
#
# A fix: at version 8, give the former selves the new address and keep their rights, as `readdress` does.
#
# ORDER=late lets the other disk die only after the empty node has joined. CONTROL=1 starts the empty node at the old address.
import os
import re
import time

import tessera as kv
from fleet import CONTROL, found, must, nodes, say, status, tessera, until, verdict

found("abcab", "--ranges", 1)
must("settings", "--copy-rate", "100KiB")  # In place of a large range.
survivor, mover, victim = (nodes[name] for name in status()["ranges"][0]["replicas"])
with kv.Client(survivor.addr) as client:
    for number in range(20):
        client.put(f"acct/{number}/papers", os.urandom(1 << 20))
must("put", "acct/1/balance", 100)


def lose_the_other_disk():
    victim.kill()
    victim.wipe()
    time.sleep(3)
    say("the alarms:", status("--probe").get("alarms"))


is_late = os.environ.get("ORDER") == "late"
mover.kill()
say(must("node", "disown", mover.name))
if not is_late:
    lose_the_other_disk()
old = mover.folder, mover.slot
mover.folder, mover.slot = mover.folder + "-empty", mover.slot + (0 if CONTROL else 10)
mover.start()
if not until(lambda: mover.name in [it["name"] for it in status()["nodes"]], 20):
    say("the empty node was given no place")
if is_late:
    lose_the_other_disk()

mover.kill()
mover.folder, mover.slot = old
mover.start()


def serves():
    for advice in re.findall(r"`tessera (node trust [^`]*)`", must("status")):
        say(advice, "->", *tessera(*advice.split()))
    return tessera("get", "acct/1/balance") == (0, "100")


is_back = until(serves, 45)
if not is_back:
    print(must("status"))
    print(mover.log(6))
verdict(
    not is_back,
    f"{mover.name} was started on its sound disk, and the balance {'is there' if is_back else 'cannot be read'}",
)
