#!/usr/bin/env python3
"""n1 has a wrong balance with valid checksums. n3 is stopped, and the range is split while it is away. A payment then shows that
n1 and n2 differ, and the range halts, as it should. n3 is started again, on its sound disk.

What must happen: "Bring that replica back with its disk, and the range goes on by itself" (docs/troubleshooting.md, Replicas
differ). Two sound replicas of three are up, so writes commit again (docs/promises.md, promise 7).

What happens: the range refuses everything until an operator chooses. n3 has missed a generation, so it needs a copy before it
can evaluate, and a replica with an open dispute gives none (`Replica::withholds` in
crates/protocol/src/replica/steps/dispute.rs). The same follows if n3 has missed writes that no backlog has any more.

A fix: let a returning replica testify from its own rows, where their versions show that they are current.
CONTROL=1 leaves out the split.
"""

import time

from small_cluster import CONTROL, FORGETTING, Cluster, need, payment, play, puts, until, verdict

PAYER, PAYEE, RIGHT, WRONG = "acct/alice", "acct/bob", 1_000_000, 9_000_000


def story():
    cluster = Cluster(3, zones="abc")
    cluster.found({"": "n1 n2 n3"})
    cluster.open_accounts("n2", {PAYER: RIGHT}, {PAYEE: 0})
    cluster.plant("n1", [PAYER], RIGHT, WRONG)
    cluster.stop("n3")
    if not CONTROL:
        cluster.must("range", "split", "m")
    print("a small payment is answered", verdict(cluster.transact("n2", payment(PAYER, PAYEE, 5)[0])))
    need(until(20, lambda: cluster.disputes("n2")), "the replicas have found no difference")
    time.sleep(FORGETTING)
    cluster.start("n3")
    told = cluster.settle("n2", puts({"acct/carol": 1}), 60)
    print(cluster.run("status").stdout)
    return (
        told == "COMMITTED",
        f"with all three nodes up, a write to another key {'commits' if told else 'has not committed in a minute'}",
    )


play(story)
