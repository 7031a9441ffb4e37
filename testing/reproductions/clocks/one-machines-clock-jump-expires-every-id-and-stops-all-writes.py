#!/usr/bin/env python3
"""Three nodes run in three zones, with the default retention of a day. The clock source of one machine jumps three days
ahead, as a faulty timer or a hypervisor can make it do. The kernel derives both the wall clock and the monotonic clock
from that source, so both jump. Three seconds later that node is killed, its clocks are set right, and all nodes are
restarted. The other two machines' clocks are right throughout.

What must happen: nothing. "No clock, however wrong, causes a wrong answer. No one machine, and with three zones no one
zone, moves the cluster's time ahead by more than 2 s" (docs/promises.md, 10), an outcome is kept for the retention time
(4), and once the faults end everything goes on by itself (7).

What happens: the map's horizon moves three days ahead. The outcome of a payment that is seconds old can no longer be
asked for, and every node refuses every write with OUT_OF_RANGE, until real time has passed the horizon in two days.
`tessera status` says that the cluster must be founded again. Timestamps are three days ahead too.
JUMP=3600 shows what a jump does that is shorter than the retention: every `before_unix_ms` within the hour fails.
ZONES=aabbcc FAULTY=6 shows what it does at a node that holds no replica of the map.

The cause: `Clock` (crates/protocol/src/clock.rs) keeps its peers' clocks as offsets from its own monotonic clock, so when
that jumps, all the votes jump with it. The jump also looks like a long pause, after which `Member::on_packet` takes no
new samples until a probe has been echoed, while every timer is due at once. `Member::due_expiry` (member/planner.rs) takes
both `believed` and `stood` from that same clock, and `Draft` accepts any `Change::Expire` that moves forward: no other
node compares it with its own clock. Nor does a replica compare an attempt's timestamp with its clock.

A fix: count a sample as a vote only if it was taken since the last long pause, ask for fresh ones before an expiry, and
leave long pauses out of `stood`.

CONTROL=1 has only the wall clock jump.
"""

from machines import CONTROL, Cluster, add, end, grpc, new_id, now_ms, os, pb, say, signal, stamp_ms, time

JUMP = int(os.environ.get("JUMP", 3 * 86400))

with Cluster(os.environ.get("ZONES", "abc"), preload=True) as cluster:
    cluster.found()
    faulty = cluster.nodes[int(os.environ.get("FAULTY", 3)) - 1]
    sound = next(node for node in cluster.nodes if node is not faulty)
    paid = new_id(b"acct/alice")
    sound.run(add(b"acct/alice", 100), id=paid)
    time.sleep(5)

    faulty.set(wall=JUMP, monotonic=0 if CONTROL else JUMP)
    faulty.call(add(b"acct/alice", 1), id=new_id(b"acct/alice"))
    time.sleep(3)
    faulty.stop()
    faulty.set()
    faulty.start()
    for node in cluster.nodes:
        time.sleep(3)
        node.stop(signal.SIGTERM)
        node.start()
    time.sleep(20)

    wrongs = []
    try:
        sound.outcome(pb.GetOutcomeRequest(id=paid), timeout=10)
    except grpc.RpcError as error:
        if error.code() != grpc.StatusCode.OUT_OF_RANGE:
            end(2, error)
        wrongs.append("the outcome of a payment that is a minute old has expired")
    for node in cluster.nodes:
        answer = node.call(add(b"acct/alice", 1), id=new_id(b"acct/alice"))
        if not isinstance(answer, grpc.RpcError):
            lead = (stamp_ms(answer.outcome) - now_ms()) / 1000
            wrongs += [f"{node.name} stamps a payment {lead:.0f} s ahead"] * (lead > 2)
        elif answer.code() == grpc.StatusCode.OUT_OF_RANGE:
            wrongs.append(f"{node.name} refuses a new payment as expired")
        else:
            end(2, answer)
    say(*(line for line in cluster.command("status").splitlines() if line.startswith(("cluster", "ALARM"))))
    end(1, "with all clocks right again, " + "; ".join(wrongs)) if wrongs else end(
        0, "one machine's clock has moved nothing"
    )
