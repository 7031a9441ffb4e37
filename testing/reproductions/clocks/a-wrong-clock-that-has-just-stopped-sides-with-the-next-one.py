#!/usr/bin/env python3
"""Three nodes are in three zones. The clock of n3 goes an hour ahead. The operator stops that node, and sets its clock right.
Two seconds later the clock of n2 goes an hour ahead too, and is set right after three seconds. So no two clocks are ever wrong
at once. Then n3 is started again, and payments are sent whose deadlines are ten minutes away.

What must happen: they commit, since no one machine moves the cluster's time ahead by more than 2 s (docs/promises.md, 10).

What happens: timestamps are an hour ahead, and all those payments are declined for good.

Cause: `Clock::take_peers_to_sample` (crates/protocol/src/clock.rs) drops a sample that is ahead only at the first gossip after it is
three seconds old. Until then it votes, and the promise's limits do not say that a wrong clock counts for some seconds more.

CONTROL=1 leaves the clock of n3 right.
"""

import signal
import time

from machines import CONTROL, Cluster, add, end, new_id, now_ms, pb, stamp_ms

HOUR = 3600

with Cluster("abc", ["--small"], preload=True) as cluster:
    cluster.found("--ranges", 1)
    n1, n2, n3 = cluster.nodes

    def pay(node, *guards):
        return node.run(add(b"alice", -1), add(b"bob", 1), guards=guards, id=new_id(b"alice")).outcome

    def keep_paying(seconds):
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            pay(n1)
            time.sleep(0.1)

    def lead():
        return (stamp_ms(pay(n1)) - now_ms()) / 1000

    n3.set(wall=0 if CONTROL else HOUR)
    keep_paying(3)
    n3.stop(signal.SIGTERM)
    n3.set()
    keep_paying(2)
    if lead() > 2:
        end(2, "timestamps were ahead before the clock of n2 went wrong")
    n2.set(wall=HOUR)
    keep_paying(3)
    n2.set()
    n3.start()
    keep_paying(5)

    verdicts = [pay(node, pb.Guard(before_unix_ms=now_ms() + 600_000)).verdict for node in cluster.nodes]
    declined, ahead = verdicts.count(pb.VERDICT_GUARD_FAILED), lead()
    words = f"timestamps are {ahead:.0f} s ahead, and {declined} of 3 payments with ten minutes to spare were declined"
    end(int(declined > 0 or ahead > 2.5), words)
