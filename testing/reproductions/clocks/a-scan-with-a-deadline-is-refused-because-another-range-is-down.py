#!/usr/bin/env python3
"""Six nodes have two ranges. The first loses its majority, and the second has all its replicas. A read of the second is sent,
which is one scan with a `before_unix_ms` that is a minute ahead.

What must happen: it is answered, since a range serves while its own majority works (docs/promises.md, 7). Release 0.8.0 does.

What happens: it is refused with ABORTED for as long as the first range is down.

Cause: `Coordinator::hold` (crates/protocol/src/coordinator/deadlines.rs) finds no home key and no single key in such a request,
and so asks the clocks of the range of the empty key.

CONTROL=1 leaves the deadline out.
"""

import time

from small_cluster import CONTROL, Cluster, pb, play, puts


def story():
    cluster = Cluster(6, zones="abc")
    cluster.found({"": "n1 n2 n3", "hold/": "n4 n5 n6"}, system="n4 n5 n6")
    cluster.commit("n4", puts({"hold/1": 30}))
    cluster.kill("n1", "n2")
    cluster.commit("n4", puts({"hold/2": 30}))
    request = pb.TransactRequest(
        guards=[] if CONTROL else [{"before_unix_ms": time.time_ns() // 1_000_000 + 60_000}],
        operations=[{"scan": {"start": b"hold/", "end": b"hold0", "limit": 10}}],
    )
    if cluster.settle("n4", request, 10) == "COMMITTED":
        return True, "the scan was answered"
    return False, f"the scan of a healthy range still gets {cluster.transact('n4', request)} after 10 s"


play(story)
