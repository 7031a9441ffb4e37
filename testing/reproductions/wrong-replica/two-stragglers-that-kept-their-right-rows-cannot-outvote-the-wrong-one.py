#!/usr/bin/env python3
"""n1 has a wrong balance with valid checksums, which nothing uses or writes. n3 is stopped for some seconds, and n2 is
stopped just before n3 starts again. During each absence the range is split. Then all three nodes are up with their disks,
and n2 and n3 have each kept the right balance as their own.

What must happen: n1 is outvoted, and the range goes on. The receiver of a copy "keeps those rows, and remains their
witness" (docs/internals, W10), and a range halts only if "no third can settle it" (docs/promises.md, 12).

What happens: the range halts, and refuses all its keys until an operator chooses.

The cause: `Inquiry::testify` (crates/protocol/src/comparer.rs) counts only the asker as the witness of its old rows, and not
another second-hand replica. The trial that follows has one witness, so `Dispute::minority` outvotes nobody.

CONTROL=1 leaves n2 running.
"""

import time

from small_cluster import CONTROL, FORGETTING, Cluster, admin_pb2, need, play, until

RIGHT, WRONG, PAYER = 1_000_000, 9_000_000, "a/alice"


def story():
    cluster = Cluster(3, zones="abc")
    cluster.found({"": "n1 n2 n3"})
    cluster.open_accounts("n1", {PAYER: RIGHT})
    cluster.plant("n1", [PAYER], RIGHT, WRONG)

    def bring_back(node):
        cluster.start(node)
        need(until(20, lambda: cluster.count(node, "copy_installed") > 1), f"{node} takes no copies")

    cluster.stop("n3")
    cluster.must("range", "split", "m")
    if not CONTROL:
        cluster.stop("n2")
    bring_back("n3")
    cluster.must("range", "split", "h")
    if not CONTROL:
        bring_back("n2")
    time.sleep(FORGETTING)
    until(20, lambda: cluster.get("n2", PAYER) == RIGHT, 1)
    answer = cluster.get("n2", PAYER)
    print([admin_pb2.Condition.Name(it.condition) for it in cluster.report("n2").ranges])
    return answer == RIGHT, f"with all nodes up, a read of the balance gives {answer}"


play(story)
