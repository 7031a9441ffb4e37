#!/usr/bin/env python3
# A node is down while another is added. Then the whole cluster moves to new addresses, and every `join` names the same node at
# its new address, as docs/operations.md asks. That node happens to be the new one. All the others find each other, but the one
# that was down never does: it runs, reaches its seed, is answered every second, and stays out of the cluster for good.
# The same happens if the seeds' disks were replaced meanwhile, since that makes them new members too.
#
# Promise 95: all nodes may change their addresses at once, if each `join` names the same few nodes. Promise 12.
#
# Cause: `Addresses::on_answer` (crates/protocol/src/member/addresses.rs) drops every member that the node's own old map
# lacks. And `on_question` names only the seed and those whose addresses are not yet in the seed's map, which soon is nobody.
#
# A fix: let the answer name all members or bring the map, or write to a member whose number is beyond the map's last.
#
# CONTROL=1 adds the new node before the other goes down.
from fleet import CONTROL, Node, address, found, is_whole, must, nodes, not_staged, status, until, verdict

*_, away = found("abca", "--ranges", 4)
must("put", "acct/1", 1)
if not CONTROL:
    away.stop()
seed = Node(5, "b").start()
if not seed.await_ready():
    not_staged("the new node has not joined")
if CONTROL:
    until(is_whole, 60)
    away.stop()

others = [node for node in nodes.values() if node is not away]
for node in others:
    node.stop()
for node in nodes.values():
    node.slot += 10
for node in nodes.values():
    node.join = [address(seed.slot, 1)]
for node in others:
    node.start()


def listed():
    return {it["addr"] for it in (status() or {"nodes": []})["nodes"]}


if not until(lambda: listed() >= {node.addr for node in others}, 60):
    not_staged("the others have not moved")
is_back = away.start().await_ready(60)
print(must("status", via=others))
verdict(not is_back, f"{away.name} says {away.page('/readyz')}")
