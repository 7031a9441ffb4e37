#!/usr/bin/env python3
"""Three nodes run in three zones. A hold is placed as in docs/guide.md, with a deadline in fifteen seconds. All nodes are
killed, and stay off for half a minute. Two come back, and the wall clock of one of them is an hour slow. Once both are
ready, the capture is first sent, to the node whose clock is right. There is no race.

What must happen: the capture is declined, or waits. "No clock, however wrong, causes a wrong answer" (docs/promises.md, 10),
"where it cannot be sure, it waits" (the fault model), and a capture "fails from then on" (docs/guide.md).

What happens: it commits. For as long as the third zone is away, all timestamps lag by the time for which the cluster was off,
so every hold lives that much longer. The timestamp is one that neither machine's clock shows.

The cause: `median` (crates/map/src/domains.rs) takes the lower of two votes, since "a slow clock is set right by refusals".
So `Clock::believed` (crates/protocol/src/clock.rs) follows the slow clock on both nodes, and `Clock::time` goes on from the
last timestamp that the node observes. That keeps the order, but `before_unix_ms` needs an upper bound on the time.

A fix: while two votes differ by more than the tolerance, refuse a request whose deadline lies between them.

CONTROL=1 leaves both clocks right.
"""

from machines import CONTROL, Cluster, add, end, grpc, new_id, now_ms, pb, put, stamp_ms, time

HOLD = b"acct/carol/hold/1"

with Cluster("abc", preload=True) as cluster:
    cluster.found()
    right, slow, _ = cluster.nodes
    until = now_ms() + 15_000
    right.run(put(HOLD, b"30"), id=new_id(HOLD))
    for node in cluster.nodes:
        node.stop()
    time.sleep(30)
    slow.set(wall=0 if CONTROL else -3600)
    right.start(), slow.start()
    right.run(add(b"acct/bob", 1), id=new_id(b"acct/bob"))
    time.sleep(3)
    sent = now_ms()
    answer = right.call(add(HOLD, -30), guards=[pb.Guard(before_unix_ms=until)], id=new_id(HOLD))
    if not isinstance(answer, grpc.RpcError) and answer.outcome.verdict == pb.VERDICT_COMMITTED:
        end(
            1,
            f"a capture that was first sent {sent - until} ms after its deadline committed, stamped {sent - stamp_ms(answer.outcome)} ms before it was sent",
        )
    end(0, "the late capture did not commit")
