#!/usr/bin/env python3
# One node of three is dead. Another comes back at a new address (docs/operations.md, Change a node's zone or address), and
# waits for an operator's word, as it would at its old one. But that word cannot be given. `tessera status` calls the running
# node silent and shows no alarm and no label, and `tessera node trust`, with the label from the node's log and `--addr` at the
# node itself, says that the node does not answer. All ranges stay down for good, although two of three nodes run, with their
# disks, and reach each other.
#
# STORY=reboot (the default): the node's machine loses power, and comes back with another address.
# STORY=planned: the node is stopped with SIGTERM, and its machine is rebooted with another address.
# STORY=files: no node is dead. The whole cluster is stopped, and moved by its files to machines with other addresses, after
# which "a whole cluster that was moved by its files needs this for each node" (docs/troubleshooting.md).
#
# Promises 95 (a node can change its address by a restart, and all may at once), 122 (`status` gives each alarm with its
# remedy), 47, and the limit of 10 by which the wait ends when an operator trusts the disk.
#
# Cause: the commands reach a member only at the client address in the map (`Cluster::ask_for_reports` in
# crates/tessera/src/cluster.rs, `overrule` in alarms.rs, and the gateway). The map gets the new address only through the
# system range (`Addresses::correction`), and that is one of the ranges that wait for the word.
#
# A fix: also ask the nodes that `--addr` names who they are, and reach those members there; or have reports say where each
# peer is heard.
#
# CONTROL=1 keeps the addresses.
import os
import re
import shutil
import time

from fleet import BEGAN, CONTROL, found, must, not_staged, say, tessera, verdict

STORY = os.environ.get("STORY", "reboot")
n1, n2, n3 = everyone = found("abc", "--ranges", 2)
must("put", "acct/1", "100")
if STORY == "files":
    movers = everyone
    for node in movers:
        node.process.terminate()
    for node in movers:
        node.process.wait()
        node.lose_anchor()
        shutil.copytree(node.folder, node.folder + "-moved")
        node.wipe()
        node.folder += "-moved"
else:
    movers = [n2]
    n3.kill()
    must("put", "acct/1", "100")
    n2.stop() if STORY == "planned" else n2.kill()
    n2.lose_anchor()
for node in movers:
    node.slot += 0 if CONTROL else 10
for node in movers:
    node.start()
time.sleep(5)


def serves():
    return tessera("get", "acct/1", seconds=4) == (0, "100")


for turn in range(6):
    if serves():
        verdict(False, f"the cluster serves after {turn} rounds of the operator's words")
    if not all(node.runs for node in movers):
        not_staged("a node has ended")
    seen = must("status", via=movers)
    advice = [words.split() for words in re.findall(r"`tessera (node trust [^`]*)`", seen)]
    if turn == 0:
        print(seen)
    for words in advice:
        say("as the alarm says:", *words, "->", *tessera(*words, via=movers))
    for node in [] if advice else movers:
        label = re.findall(r"life=(\d+)", node.log(1000))[-1]
        for words in (
            ["node", "trust", node.name, "--life", label],
            ["node", "trust", "--rebooted", "--life", label],
        ):
            answer = tessera(*words, via=[node])
            if turn == 0:
                say("with the label from its log:", *words, "--addr", node.addr, "->", *answer)
    time.sleep(3)
verdict(
    True,
    f"no key can be read after {time.time() - BEGAN:.0f} s, `status` gives no remedy, and `node trust` cannot reach a running node",
)
