#!/usr/bin/env python3
"""A transfer of alice's falls into doubt, since its payee's nodes freeze. Within the same few milliseconds a client sends batches
to a node without her range. Each has another transfer of alice's, and five among accounts that share no key with anything else.

What must happen: each request on a stream is a transaction of its own (proto/tessera.proto), and keys other than those in
doubt carry on (docs/promises.md, promise 7). So the unrelated transfers commit, at the latest when they are sent again.

What happens: a batch shares one attempt, which waits for alice's key. So its other accounts can be neither written nor read
until the frozen nodes wake. This is under "Others" in docs/known-issues.md, where it has no script. Voters refuse such a bundle
only once the attempt ahead is 20 ms old (`Executor::divisive_key` in crates/protocol/src/replica/executor/hold_ups.rs), and a
bundle is ready only as a whole.

A fix: let riders that wait for nothing be answered and applied by themselves. CONTROL=1 leaves alice out of the batches.
"""

import threading
import time

from small_cluster import CONTROL, Cluster, need, payment, pb, play, puts

BATCHES, OTHERS = 12, 5


def story():
    cluster = Cluster(8)
    cluster.found({"": "n1 n2 n3", "z": "n4 n5 n6"}, system="n1 n2 n3 n7 n8")
    for node in ("n4", "n7"):
        cluster.commit(
            node,
            puts({"acct/alice": 100, "z/shop": 0} | {f"acct/payer{n}": 100 for n in range(BATCHES * OTHERS)}),
        )
    others = [payment(f"acct/payer{n}", f"acct/payee{n}", 1, quiet=False)[0] for n in range(BATCHES * OTHERS)]
    begun = threading.Event()

    def batch(first):
        requests = others[first : first + OTHERS] + [payment("acct/alice", "acct/bob", 1, quiet=False)[0]] * (
            not CONTROL
        )
        return pb.RequestBatch(
            requests=[{"tag": 2 * first + n, "request": it} for n, it in enumerate(requests)]
        ).SerializeToString()

    def in_turn(batches):
        begun.wait()
        for it in batches:
            time.sleep(0.003)
            yield it

    batches = [batch(first) for first in range(0, len(others), OTHERS)]
    stream = cluster.channels["n7"].stream_stream("/tessera.v1.Store/TransactStream")(in_turn(batches))
    doubtful, id = payment("acct/alice", "z/shop", 1, quiet=False)
    time.sleep(1)
    begun.set()
    cluster.leave_in_doubt(doubtful, "n4", "n5", "n6")
    need(cluster.is_stuck("n2", id), "alice's transfer is not in doubt")
    time.sleep(10)
    stream.cancel()
    resends = [cluster.begin("n2", "Store/Transact", request, pb.TransactResponse, 8) for request in others]
    stuck = [request for request, it in zip(others, resends, strict=False) if it.exception()]
    if stuck and cluster.settle("n2", stuck[0], 10):
        stuck = []
    return (
        not stuck,
        f"{len(stuck)} of {len(others)} unrelated transfers get no verdict while another range is down",
    )


play(story)
