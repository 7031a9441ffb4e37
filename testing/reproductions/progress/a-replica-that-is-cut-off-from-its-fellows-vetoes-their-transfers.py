#!/usr/bin/env python3
"""Six nodes run in three zones. One replica of a range loses its links to its two fellows, and keeps all others. One of those
fellows has a disk whose syncs take 20 ms. Transfers go from a range on the other three nodes to that range.

What must happen: the transfers commit. Both ranges have a majority that works and can reach each other, and the nodes that are
asked reach every node (docs/promises.md, 7).

What happens: every replica of the payer's range refuses nearly every transfer with ABORTED, "range 4 has no reachable
majority", for as long as the links are down. Only the two fellows, which do not hear the third, can coordinate them.

The cause: a stranded replica answers `Busy` to a share over several ranges (`Replica::on_share`, crates/protocol/src/replica.rs),
although the coordinator knows of its plight. That needs no sync, and so comes first. With one vote beside it the count
`is_split`, and after `last_vote_wait`, 1 to 10 ms, `Proposer::on_timeout` proposes *invalid*. `leaves_to_others` avoids just
this for a full disk.

CONTROL=1 cuts the replica off from all nodes, which is the worse fault.
"""

import json

from machines import CONTROL, Cluster, add, end, grpc, new_id, say, shell, time

PAYER, PAYEE = b"acct/00000001", b"acct/40000000"

with Cluster("abcabc", preload=True) as cluster:
    cluster.found()
    cluster.command("settings", "--autopilot", "paused")
    ranges = json.loads(cluster.command("status", "--json"))["ranges"]
    payers, payees = ([node for node in cluster.nodes if node.name in ranges[n]["replicas"]] for n in (0, 3))
    if set(payers) & set(payees):
        end(2, "the ranges share a node")
    alone, _, slower = payees
    slower.set(sync=0.02)
    payers[0].run(add(PAYER, -1), add(PAYEE, 1), id=new_id(PAYER))
    hosts = ", ".join(node.host for node in (cluster.nodes if CONTROL else payees))
    shell(
        f"{alone.inside} nft 'table ip cut {{ chain in {{ type filter hook input priority 0; ip saddr {{ {hosts} }} drop; }};"
        f" chain out {{ type filter hook output priority 0; ip daddr {{ {hosts} }} drop; }}; }}'"
    )
    for _ in range(4):
        errors = []
        for node in payers * 20:
            answer = node.call(add(PAYER, -1), add(PAYEE, 1), id=new_id(PAYER))
            errors += [answer.details()] if isinstance(answer, grpc.RpcError) else []
            time.sleep(0.05)
        say(f"{len(errors)} of 60 transfers failed", *set(errors))
    if len(errors) > 30:
        end(1, f"{len(errors)} of the last 60 transfers failed, although both ranges had a majority")
    end(0, "the transfers committed")
