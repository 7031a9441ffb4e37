#!/usr/bin/env python3
"""Six nodes run in three zones. The wall clock of one replica of an account's range is a minute fast, and another replica is
stopped cleanly. A payment with the guide's deadline of ten seconds is sent to the third, again and again.

What must happen: it commits. A range commits while a majority of its replicas works (docs/promises.md, 7). Four running nodes
in all three zones agree on the time. Release 0.8.0 commits it.

What happens: every payment with such a deadline is refused with ABORTED, for as long as the node is away. The limits of
promise 10 now allow that.

The cause: `objection` (crates/protocol/src/deadline.rs) goes by the replica's own wall clock even where all others outvote it.

A fix: samples that answer a probe of known age do bound the time from above, and so could overrule the wall clock.

CONTROL=1 leaves the clock right.
"""

import json
import signal

from machines import CONTROL, Cluster, add, end, grpc, new_id, now_ms, pb, time

SHOP = b"acct/shop"

with Cluster("abcabc", ["--small"], preload=True) as cluster:
    cluster.found("--ranges", 1)
    names = json.loads(cluster.command("status", "--json"))["ranges"][0]["replicas"]
    right, fast, stopped = (node for node in cluster.nodes if node.name in names)
    fast.set(wall=0 if CONTROL else 60)
    time.sleep(3)
    stopped.stop(signal.SIGTERM)
    until = time.monotonic() + 15
    while time.monotonic() < until:
        answer = right.call(
            add(SHOP, 1), guards=[pb.Guard(before_unix_ms=now_ms() + 10_000)], id=new_id(SHOP)
        )
        if not isinstance(answer, grpc.RpcError):
            verdict = answer.outcome.verdict
            end(int(verdict != pb.VERDICT_COMMITTED), f"the payment gets {pb.Verdict.Name(verdict)}")
        time.sleep(0.1)
    end(1, f"every payment was refused for 15 s: {answer.details()}")
