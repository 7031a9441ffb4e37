#!/usr/bin/env python3
"""An operator wants outcomes kept for good, and founds a cluster with `tessera init --retention 100years`. All clocks are
right, and nothing fails. A hold is captured a whole day before its deadline.

What must happen: `init` refuses that retention, or the capture commits. A timestamp "comes from the nodes' clocks"
(proto/tessera.proto, Guard).

What happens: the cluster is founded, and all its timestamps lie in the year 2070. So every `before_unix_ms` fails, and the
guide's holds and payroll can never commit. The retention cannot be changed, so the cluster must be founded again.

The cause: `Map::horizon_due_at` (crates/map/src/horizon.rs) takes the retention off the clock, which stops at 1970.
`Map::vouched_time` adds the whole retention to that, and `Clock::new` observes the sum as "a time that has passed".

A fix: refuse a retention that reaches back before 1970 in crates/tessera/src/founding.rs and in the node, or vouch
for no time while the horizon is zero.

CONTROL=1 founds it with a retention of ten years.
"""

from machines import CONTROL, Cluster, add, end, new_id, now_ms, pb, put, stamp_ms, time

HOLD = b"acct/carol/hold/1"

with Cluster("abc") as cluster:
    for node in cluster.nodes:
        node.start()
    told = cluster.command("init", "--retention", "10years" if CONTROL else "100years", check=False)
    if not told.endswith("[exit 0]"):
        end(0 if "retention" in told else 2, told)
    placed = node.run(put(HOLD, b"30"), id=new_id(HOLD)).outcome
    captured = node.run(
        add(HOLD, -30), guards=[pb.Guard(before_unix_ms=now_ms() + 86_400_000)], id=new_id(HOLD)
    ).outcome
    if captured.verdict != pb.VERDICT_COMMITTED:
        end(
            1,
            "a capture was declined a day before its deadline. Its hold is stamped "
            + time.strftime("%F", time.gmtime(stamp_ms(placed) / 1000)),
        )
    end(0, "the capture committed")
