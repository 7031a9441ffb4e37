#!/usr/bin/env python3
# A machine is away for repair, and the operator disowns its node, which "may join again". Meanwhile the other nodes move to new
# addresses, and `join` is corrected everywhere, as docs/operations.md asks. The machine comes back with its disk, at the address
# that it always had, and its `join` names three running members. It never sends them a byte: it writes only to the addresses
# in its old map, and nobody writes to a member that was given up. So it neither rejoins nor ends, and a restart does not help.
# A node that was removed meanwhile likewise never exits with 77, and goes on answering `tessera status` from its old map.
#
# Promise 12: once the faults end, everything goes on by itself. Promise 95: nodes may change their addresses if `join` names
# them. Promise 41: a removed node exits with 77.
#
# Cause: `Addresses::look_for_peers` (crates/protocol/src/member/addresses.rs) asks the seeds only if the node itself has moved,
# or if its own map says that it is lost. A node that was given up while it was down has no such map.
#
# A fix: ask the seeds too whenever no peer has been heard for a gossip period.
#
# STORY=removed drains and removes the node in place of disowning it. CONTROL=1 restarts the others at their old addresses.
import os

from fleet import CONTROL, address, found, must, nodes, not_staged, say, status, tessera, until, verdict

STORY = os.environ.get("STORY", "disowned")
*others, away = found("abca", "--ranges", 4)
must("put", "acct/1", 1)
away.stop()
if STORY == "removed":
    must("node", "drain", away.name, seconds=120)
    must("node", "remove", away.name)
elif STORY == "disowned":
    must("node", "disown", away.name, seconds=120)
if not until(lambda: (seen := status()) and not seen["moves"], 60):
    not_staged("the ranges are still moving")

for node in others:
    node.stop()
    if not CONTROL:
        node.slot += 10
    for each in nodes.values():
        each.join = [address(other.slot, 1) for other in others]
    if not node.start().await_ready():
        not_staged(f"{node.name} is not ready")


def listed():
    return {it["addr"] for it in (status() or {"nodes": []})["nodes"]}


if not until(lambda: listed() >= {node.addr for node in others}, 60):
    not_staged("the others have not moved")
must("put", "acct/1", 2)

say(f"{away.name} starts at its old address, with join = {away.join}")
away.start()


def has_ended():
    return away.process.poll() == 77


def serves():
    return away.is_ready() and tessera("get", "acct/1", via=[away]) == (0, "2")


is_right = until(has_ended if STORY == "removed" else serves, 60)
print(
    tessera("status", via=others)[1],
    f"\n--- {away.name} itself says:",
    tessera("status", via=[away])[1],
    away.log(5),
    sep="\n",
)
verdict(
    not is_right,
    f"{away.name} "
    + (
        f"runs, and its /readyz says {away.page('/readyz')}"
        if away.runs
        else f"ended with {away.process.poll()}"
    ),
)
