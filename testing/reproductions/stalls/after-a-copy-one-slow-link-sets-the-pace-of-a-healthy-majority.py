#!/usr/bin/env python3
"""A range of 10 MB is on n1, n2 and n4. n2 is stopped for some seconds, and the range is split meanwhile. When it is back,
all that is sent to n4 comes 300 ms late. No row is wrong.

What must happen: n1 and n2 are a healthy majority, and answer at their own pace. A node that dies or freezes costs the others
"one more round trip" (README.md), and a slow one should cost no more.

What happens: each payment and read waits for n4, until n2 has compared the whole range at that same pace. That takes 25 s
here, and grows with all the rows that n2 has copied. Killing n4 would be quicker.

The cause: n2 is second-hand after its copy, so `Agreement` (crates/protocol/src/agreement.rs) needs n4's part unless n4 is
absent. `Comparer` (comparer.rs) has one page of 128 KiB under way for the whole node, and each needs n4 too.

CONTROL=1 leaves out the split, so n2 takes no copy.
"""

import os
import statistics
import time

from far_nodes import Spread
from small_cluster import CONTROL, payment, play, puts

DELAY = float(os.environ.get("DELAY", 0.3))


def story():
    cluster = Spread(6)
    cluster.found({"": "n1 n2 n4"})
    cluster.commit("n1", puts({"c/0010/alice": 1000}))
    for batch in range(20):
        cluster.commit("n1", puts({f"c/{batch:04}{row:04}": os.urandom(50) * 20 for row in range(500)}))
    cluster.stop("n2")
    if not CONTROL:
        cluster.must("range", "split", "m")
    cluster.delay = DELAY
    cluster.start("n2")

    def pay(seconds):
        end = time.monotonic() + seconds
        while (began := time.monotonic()) < end:
            cluster.commit("n1", payment("c/0010/alice", "c/0010/bob", 1)[0])
            yield time.monotonic() - began
            time.sleep(0.02)

    list(pay(8))
    median = statistics.median(pay(10))
    return median < DELAY / 2, f"from 8 s to 18 s after the restart, a payment takes {median * 1000:.0f} ms"


play(story)
