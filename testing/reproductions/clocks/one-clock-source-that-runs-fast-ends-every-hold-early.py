#!/usr/bin/env python3
"""Three nodes run in three zones, and all reach each other. The clock source of one machine runs half again as fast as it
should, with no jump, as after a wrong calibration. Both its clocks follow that source. Each node takes some payments. After
40 s, a capture with ten seconds to spare is sent to a sound node.

What must happen: the capture commits. "No one machine, and with three zones no one zone, moves the cluster's time ahead by
more than 2 s" (docs/promises.md, 10).

What happens: the timestamps of all nodes run ahead without bound, here by 0.3 s in every second. The capture is declined
for good, long before its deadline. Once the machine is gone, that lasts for eight times the lead.

The cause: `Clock::observed` (crates/protocol/src/clock.rs) is an offset from the monotonic clock, so the last timestamp that was
observed runs on at that clock's rate, less an eighth. Fresh samples of both other zones do not bound it. The others observe
what the fast node stamps.

CONTROL=1 lets only that machine's wall clock run fast.
"""

import threading

from machines import CONTROL, Cluster, add, end, new_id, now_ms, pb, say, stamp_ms, time

with Cluster("abc", preload=True) as cluster:
    cluster.found()
    sound, _, fast = cluster.nodes
    began = time.monotonic()

    def run_fast():
        while time.monotonic() < began + 42:
            gain = (time.monotonic() - began) / 2
            fast.set(wall=gain, monotonic=0 if CONTROL else gain)
            time.sleep(0.005)

    clock = threading.Thread(target=run_fast, daemon=True)
    clock.start()
    for _ in range(4):
        until = time.monotonic() + 10
        while time.monotonic() < until:
            for node in fast, sound:
                paid = node.run(add(b"acct/bob", 1), id=new_id(b"acct/bob"))
            time.sleep(0.05)
        lead = stamp_ms(paid.outcome) - now_ms()
        say(f"the sound node's timestamps lead by {lead} ms")
    deadline = now_ms() + 10_000
    capture = sound.run(
        add(b"acct/bob", 30), guards=[pb.Guard(before_unix_ms=deadline)], id=new_id(b"acct/bob")
    )
    spare = deadline - now_ms()
    clock.join()
    if capture.outcome.verdict != pb.VERDICT_COMMITTED:
        end(1, f"a sound node declined a capture {spare} ms before its deadline")
    if lead > 3000:
        end(1, f"one machine has put the timestamps {lead} ms ahead")
    end(0, "the capture committed")
