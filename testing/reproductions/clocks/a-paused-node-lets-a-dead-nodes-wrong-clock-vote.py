#!/usr/bin/env python3
"""Three nodes are in three zones. The clock of n3 goes an hour ahead, and n1 is paused. Then n3 is killed, and its clock set right.
Ten seconds later the clock of n2 goes an hour ahead for four seconds, during which n1 goes on. So no two clocks are ever wrong
at once. Then n3 is started again, and payments are sent whose deadlines are ten minutes away.

What must happen: they commit, since no one machine moves the cluster's time ahead by more than 2 s (docs/promises.md, 10).

What happens: timestamps are an hour ahead, and all those payments are declined for good.

Cause: n1 finds the last packets of n3 in its socket. `Clock::sample_if_lacking` (crates/protocol/src/clock.rs) takes a packet that
may have lain in a queue unless it looks old, which one from a fast clock never does. So the dead node's word counts as fresh, and
makes a majority with the clock of n2. It is a race, so the script has four tries, and may still miss it.

CONTROL=1 lets n1 go on as soon as n3 is dead.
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

    for _ in range(4):
        n3.set(wall=HOUR)
        keep_paying(3)
        if lead() > 2:
            end(2, "timestamps were ahead before the clock of n2 went wrong")
        n1.process.send_signal(signal.SIGSTOP)
        time.sleep(3)
        n3.stop()
        n3.set()
        if CONTROL:
            n1.process.send_signal(signal.SIGCONT)
        time.sleep(10)
        n2.set(wall=HOUR)
        time.sleep(1)
        n1.process.send_signal(signal.SIGCONT)
        keep_paying(3)
        n2.set()
        n3.start()
        keep_paying(5)
        if lead() > 2.5:
            break

    verdicts = [pay(node, pb.Guard(before_unix_ms=now_ms() + 600_000)).verdict for node in cluster.nodes]
    declined, ahead = verdicts.count(pb.VERDICT_GUARD_FAILED), lead()
    words = f"timestamps are {ahead:.0f} s ahead, and {declined} of 3 payments with ten minutes to spare were declined"
    end(int(declined > 0 or ahead > 2.5), words)
