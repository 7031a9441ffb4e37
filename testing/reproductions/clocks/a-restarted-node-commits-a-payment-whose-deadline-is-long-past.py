#!/usr/bin/env python3
"""Six nodes run in three zones, and all clocks are right. Bytes take 10 ms longer to reach the other two zones than to
stay within the first. Eight holds are placed as in docs/guide.md, each with a deadline. One node is stopped cleanly, and is
started again five seconds after the deadline has passed. Only then are the captures first sent, to that node, each
guarded by `before_unix_ms`. They are sent again for as long as the node says that it is not yet serving.

What must happen: every capture is declined. "A capture has the hold's deadline as a guard, so it fails from then on"
(docs/guide.md), since the guard tests a timestamp that "comes from the nodes' clocks" (proto/tessera.proto, Guard). No
capture was in doubt, or even sent, before its deadline, and no clock ever showed an earlier time afterwards.

What happens: captures commit, with timestamps from the time at which the cluster was founded or the range was last used.

The cause: `Member::takes_requests` (crates/protocol/src/member.rs) asks only for `Clock::is_checked`, which holds after one
packet of any peer, even one of the node's own zone. `Clock::believed` (clock.rs) is `None` until a second zone has been
heard, and meanwhile `Clock::time` is only what the node has observed: after a start that is the map's vouched time. So the
attempt is stamped with that old time. A replica answers `Late` with the highest timestamp of its range, the node observes
that, and its next attempt commits just above it. No replica compares a timestamp with its own clock.

A fix: take requests only once `Clock::believed` has a time, or at least hold those with a deadline until then.

CONTROL=1 gives each node a zone of its own, so that the first peer that is heard gives the node a time.
"""

import os
import signal
import socket
import sys
import threading
import time

from relayed_nodes import Cluster, add, delete, grpc, new_id, not_staged, now_ms, pb, put

ROUNDS = 12


def capture(node, hold, until, late):
    guards = [pb.Guard(key=hold, exists=True), pb.Guard(before_unix_ms=until)]
    request = pb.TransactRequest(
        id=new_id(hold), guards=guards, operations=[delete(hold), add(hold + b"/paid", 30)]
    )
    sent, end = now_ms(), time.monotonic() + 15
    while time.monotonic() < end:
        try:
            outcome = node.transact(request, timeout=6).outcome
        except grpc.RpcError:
            time.sleep(0.001)
            continue
        stamp = int.from_bytes(outcome.version[:8], "big") // 1_000_000
        return late.append(outcome.verdict == pb.VERDICT_COMMITTED and (sent - until, sent - stamp))


with Cluster("adbecf" if os.environ.get("CONTROL") else "aabbcc") as cluster:
    restarted, neighbour, *distant = cluster.nodes
    relays = [node.behind_a_relay() for node in distant]
    cluster.found()
    for relay in relays:
        relay.delay = float(os.environ.get("DELAY_MS", 10)) / 1000
    declined = 0
    for round in range(1, ROUNDS + 1):
        holds, until = (
            [b"acct/%08d/hold/%d" % (1 + 12_500_000 * number, round) for number in range(8)],
            now_ms() + 2000,
        )
        for hold in holds:
            neighbour.run(put(hold, b"30"), id=new_id(hold))
        restarted.stop(signal.SIGTERM)
        time.sleep(max(0, until + 5000 - now_ms()) / 1000)
        restarted.start()
        for _ in range(40_000):
            with socket.socket() as probe:
                if probe.connect_ex(("127.0.0.1", restarted.port)) == 0:
                    break
            time.sleep(0.0005)
        restarted.connect()
        answers = []
        senders = [threading.Thread(target=capture, args=(restarted, hold, until, answers)) for hold in holds]
        [sender.start() for sender in senders]
        [sender.join() for sender in senders]
        paid = [answer for answer in answers if answer]
        declined += len(answers) - len(paid)
        print(f"restart {round}: {len(paid)} of {len(answers)} captures committed")
        if paid:
            print(
                f"BUG: a capture that was first sent {paid[0][0]:.0f} ms after its deadline committed, stamped {paid[0][1]:.0f} ms before it was sent"
            )
            sys.exit(1)
    if declined < ROUNDS:
        not_staged("too few captures were answered")
    print(f"RIGHT: all {declined} late captures were declined")
