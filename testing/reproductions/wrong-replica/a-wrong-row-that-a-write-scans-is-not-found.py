#!/usr/bin/env python3
"""One of three replicas has a wrong balance with valid checksums. All nodes are up. Twenty writes, which that replica's node
coordinates, each scan the balance and put another key.

What must happen: the row "is found within seconds of a write that reads it exactly" (docs/promises.md, Fault model), since
"every difference becomes a dispute" (docs/internals, W9).

What happens: the answers are right, since the coordinator sees that the pages differ, and waits for the third. But it tells
nobody, and the row stays until the weekly comparison. With the third replica down, each such write ends as unknown.

The cause: `Parts::hear_part` (crates/protocol/src/coordinator/parts.rs) suspects a key only if the share is read-only, and a
write's check does not cover the rows that it scans.

CONTROL=1 leaves out the put.
"""

from small_cluster import CONTROL, FORGETTING, Cluster, pb, play, puts, until

RIGHT, WRONG, PAYER = 1_000_000, 9_000_000, "a/alice"


def story():
    cluster = Cluster(3, zones="abc")
    cluster.found({"": "n1 n2 n3"})
    cluster.open_accounts("n1", {PAYER: RIGHT})
    cluster.plant("n1", [PAYER], RIGHT, WRONG)
    for number in range(20):
        request = pb.TransactRequest() if CONTROL else puts({f"statement/{number}": 1})
        request.operations.add(scan={"start": PAYER.encode(), "end": PAYER.encode() + b"/", "limit": 10})
        cluster.commit("n1", request)
    is_found = until(3 * FORGETTING, lambda: cluster.disputes(*cluster.ports))
    print(cluster.run("check").stdout)
    return bool(is_found), "the wrong row was found" if is_found else "no dispute was opened"


play(story)
