#!/usr/bin/env python3
"""A node is started on an empty folder, since its disk was not mounted. During its refill a fellow replica dies, so the
range needs the real disk. The operator stops the node and gives up the half-filled folder with `node disown --force`. The
answer is lost on the way, and the command exits with 5, "unknown". The operator runs it again, and mounts the real disk.

What must happen: the retry of a command whose outcome is unknown does no more than the command. The real disk comes back
(promise 15), and the range serves.

What happens: the first command had taken effect, so the second gives up the real disk, in the same words. The range has no
majority any more, although two of its three disks are sound. docs/operations.md does say that each repeat gives up an
earlier disk, but the command has no way to say which disk is meant.

Cause: `disown` and `addressee` (crates/tessera/src/alarms.rs) choose the disk by the name alone, anew at each call.

CONTROL=1 does not retry.
"""

import os
import re
import subprocess
import time

import tessera as kv
from fleet import (
    CONTROL,
    command,
    cut_off,
    found,
    mend_network,
    must,
    nft,
    nodes,
    not_staged,
    say,
    status,
    tessera,
    until,
    verdict,
)

found("abcab", "--ranges", 1)
must("settings", "--autopilot", "paused", "--copy-rate", "100KiB")  # In place of a large range.
survivor, node, victim = [nodes[name] for name in status()["ranges"][0]["replicas"]]
with kv.Client(survivor.addr) as client:
    for number in range(10):
        client.put(f"acct/{number}/papers", os.urandom(1 << 20))
    client.put("acct/alice", "100")
node.stop()
os.rename(node.folder, f"{node.folder}-real")
node.start()
if not until(lambda: "refilling" in must("status", via=[survivor]), 30):
    not_staged("the node is not refilled")
time.sleep(3)
victim.kill()
node.stop()

# The survivor is cut off from its peers for a moment, so that the operator's link fails between the request and its answer.
cut_off(survivor)
first = subprocess.Popen(command("node", "disown", node.name, "--force", via=[survivor]))
time.sleep(1)
ports = ", ".join(other.addr.split(":")[1] for other in nodes.values())
nft(f"flush chain ip story out; add rule ip story out tcp sport {{ {ports} }} drop")
until(lambda: first.poll() is not None, 40)
mend_network()
if first.returncode != 5:
    not_staged(f"the first command ended with {first.returncode}")
if not CONTROL:
    say("the retry:", *tessera("node", "disown", node.name, "--force", via=[survivor]))

node.wipe()
os.rename(f"{node.folder}-real", node.folder)
node.start()


def serves():
    if offer := re.search(r"`tessera (node trust [^`]*)`", tessera("status", via=[survivor])[1]):
        say(offer[1], *tessera(*offer[1].split(), via=[survivor]))
    return tessera("get", "acct/alice", via=[survivor], seconds=3) == (0, "100")


if until(serves, 15):
    verdict(False, "the real disk has come back, and the range serves")
say(must("status", via=[survivor]), node.log(5))
verdict(True, "the real disk was given up, and the range has no majority")
