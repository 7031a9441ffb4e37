#!/usr/bin/env python3
"""A node is disowned and started empty at a new address, and the operator keeps the old machine, as docs/operations.md
says. During the refill the new node restarts at yet another address. Then another disk dies, so the range needs the old
one, and the old machine is started as it always was. It sets its disk aside and ends: "the name belongs to a node at
another address; remove that node, or choose another name". No command offers a label by which to take the disk back.

Promise 15: a disk that was given up can come back while its member holds a range.

Cause: `Draft::readdress` (crates/map/src/change/members.rs) gives all lost members of the name the new address, also
those that were at another. `Draft::join` spares a candidate the final `NameTaken` only at a lost member's listed address.

With CONTROL=1 the new node restarts at the same address.
"""

import os
import re
import time

import tessera as kv
from fleet import CONTROL, found, must, nodes, not_staged, say, status, tessera, until, verdict

found("abcab", "--ranges", 1)
must("settings", "--copy-rate", "100KiB")  # In place of a large range.
survivor, mover, victim = (nodes[name] for name in status()["ranges"][0]["replicas"])
with kv.Client(survivor.addr) as client:
    for number in range(20):
        client.put(f"acct/{number}/papers", os.urandom(1 << 20))
must("put", "acct/1/balance", 100)

mover.kill()
must("node", "disown", mover.name)
old = mover.folder, mover.slot, mover.anchors
mover.folder, mover.anchors = mover.folder + "-new", mover.anchors + "-new"
for step in 10, 0 if CONTROL else 10:
    mover.slot += step
    mover.start()
    if not until(lambda: mover.addr in must("status", via=[survivor]), 30):
        not_staged("the map lacks the new address")
    time.sleep(3)
    mover.stop()
victim.kill()
victim.wipe()
mover.folder, mover.slot, mover.anchors = old
mover.start()


def serves():
    for advice in re.findall(r"`tessera (node trust [^`]*)`", must("status", via=[survivor])):
        say(advice, "->", *tessera(*advice.split(), via=[survivor]))
    return tessera("get", "acct/1/balance", via=[survivor]) == (0, "100")


is_back = until(serves, 25)
verdict(not is_back, "the balance is there" if is_back else f"the balance cannot be read; {mover.log(1)}")
