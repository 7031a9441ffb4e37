#!/usr/bin/env python3
"""Three nodes run in three zones, and each takes a payment now and then. One machine's wall clock is 1.9 s fast for one
second, and is then set right. A minute later, payments are sent whose deadline is 1.5 s away.

What must happen: they commit. "Once the clocks are right, timestamps stay ahead for eight times the size of the jump"
(docs/promises.md, 10), which here is 15 s.

What happens: all nodes' timestamps stay 1.9 s ahead, for as long as any node keeps running, and also through a rolling
restart, which takes off 0.1 s. Every hold ends 1.9 s early, and a payment with a nearer deadline is always declined. `tessera status` has no alarm.

The cause: `Clock::observe` (crates/protocol/src/clock.rs) keeps an observed timestamp as an offset, so it runs on with the
monotonic clock, and `Clock::set` slews that offset only while it is more than `TOLERANCE` ahead. So a lead of up to 2 s is
never given back, and a larger one comes down to 2 s and no further.

A fix: slew for as long as the observed time is ahead of the believed one.

CONTROL=1 leaves the clock alone.
"""

from machines import CONTROL, Cluster, add, end, new_id, now_ms, pb, say, signal, stamp_ms, time


def pay(node, **guards):
    return node.run(
        add(b"acct/alice", 1), guards=[pb.Guard(**guards)] if guards else [], id=new_id(b"acct/alice")
    ).outcome


def keep_paying(seconds, nodes):
    for _ in range(seconds * 10):
        leads = [stamp_ms(pay(node)) - now_ms() for node in nodes]
        time.sleep(0.1)
    say("timestamps lead by", leads, "ms")


with Cluster("abc", preload=True) as cluster:
    cluster.found()
    keep_paying(2, cluster.nodes)
    cluster.nodes[0].set(wall=0 if CONTROL else 1.9)
    keep_paying(1, cluster.nodes)
    cluster.nodes[0].set()
    keep_paying(60, cluster.nodes)
    declined = [
        node.name
        for node in cluster.nodes
        if pay(node, before_unix_ms=now_ms() + 1500).verdict != pb.VERDICT_COMMITTED
    ]
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
        node.start()
        keep_paying(2, [other for other in cluster.nodes if other is not node])
        keep_paying(1, cluster.nodes)
    end(1, f"a minute later, {declined} declined a payment 1.5 s before its deadline") if declined else end(
        0, "the timestamps are right"
    )
