#!/usr/bin/env python3
"""One of three machines is suspended for two hours, and both its clocks stand still. The script makes those hours pass by moving
all other clocks on, the client's among them. Just after the machine has resumed, the client sends it payments with new ids.

What must happen: they commit, or are refused so that the client tries again. An id is refused only if its client's clock is over an
hour ahead, and no clock causes a wrong answer (docs/promises.md, 10).

What happens: those that come before a peer's first new packet get OUT_OF_RANGE, "too far ahead ...; check the client's clock".
Clients take that code for a rejection, although another node commits the same request.

Cause: `Coordinator::submit` has `restrain` (crates/protocol/src/coordinator/ahead.rs) judge the id by `Clock::latest`, and all of
that node's samples have stood still with it. Old samples cannot show that a time has not come, but unlike for a deadline, no peer
is asked.

CONTROL=1 lets the machine's wall clock run on.
"""

import signal
import time

import grpc

from machines import CONTROL, Cluster, add, end, new_id, now_ms, pb, say

HOURS = 2 * 3600
PAYMENT = add(b"alice", -1), add(b"bob", 1)

with Cluster("abc", ["--small"], preload=True) as cluster:
    cluster.found("--ranges", 1)
    *others, suspended = cluster.nodes
    for passed in range(HOURS, 5 * HOURS, HOURS):
        suspended.run(*PAYMENT, id=new_id(b"alice"))
        time.sleep(2)
        # A machine that is suspended takes no packets.
        suspended.lose(100)
        suspended.process.send_signal(signal.SIGSTOP)
        for node in others:
            node.set(wall=passed, monotonic=passed)
        time.sleep(4)
        if CONTROL:
            suspended.set(wall=passed)
        suspended.lose(0)
        suspended.process.send_signal(signal.SIGCONT)
        resumed, rejected = time.monotonic(), []
        while time.monotonic() - resumed < 3:
            answer = suspended.call(*PAYMENT, id=(id := new_id(b"alice", now_ms() + passed * 1000)))
            if isinstance(answer, grpc.RpcError) and answer.code() == grpc.StatusCode.OUT_OF_RANGE:
                rejected.append((id, answer.details()))
            time.sleep(0.01)
        say(f"{len(rejected)} payments were rejected")
        if rejected:
            id, why = rejected[-1]
            if others[0].run(*PAYMENT, id=id).outcome.verdict != pb.VERDICT_COMMITTED:
                end(2, "another node does not commit the payment either")
            end(1, f"{len(rejected)} payments with right ids were rejected: {why}")
        suspended.set(wall=passed)
    end(0, "no payment was rejected")
