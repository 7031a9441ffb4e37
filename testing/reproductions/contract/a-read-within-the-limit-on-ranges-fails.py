#!/usr/bin/env python3
"""A cluster has 3,000 ranges and three rows. One read has two scans. The first covers 1,500 ranges, whose only row is in the
last. The second asks for the first row from another key on, and that key's own range has two.

What must happen: it is answered. It needs 1,501 ranges, a transaction may reach 2,048, and only "a scan that must go over this"
fails (proto/tessera.proto, TransactRequest).

What happens: it is OPERATION_FAILED, every time.

The cause: `Call::fit_scans` (crates/protocol/src/coordinator.rs) has one width for all of a read's scans. The second scan is
widened along with the first although it has its answer, the two go over the limit, and both are cut to 1,024 ranges for good.

A fix: widen only the scans that have not found their page.

CONTROL=1 gives the second scan an end.
"""

from machines import CONTROL, Cluster, end, new_id, pb, put, scan

RANGES = 3000


def key(number):
    return b"acct/%08d/" % (number * 100_000_000 // RANGES + 100)


with Cluster("abc") as cluster:
    cluster.found("--ranges", RANGES)
    node, rows = cluster.nodes[0], [key(1499), key(1600), key(1600) + b"next"]
    node.run(*(put(row, b"1") for row in rows), id=new_id(rows[0]))
    answer = node.run(scan(key(0), key(1499) + b"~"), scan(key(1600), key(1601) if CONTROL else b"", limit=1))
    found = [entry.key for result in answer.results for entry in result.entries]
    end(int(found != rows[:2]), f"the read is {pb.Verdict.Name(answer.outcome.verdict)}, and lists {found}")
