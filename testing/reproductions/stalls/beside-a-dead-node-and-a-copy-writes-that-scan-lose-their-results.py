#!/usr/bin/env python3
"""No row is wrong. n2 is stopped for some seconds, and its ranges are split meanwhile. n3 then stops for good, and n2 starts
again and catches up by a copy. Long after that, a few callers send writes that each return two scans of a megabyte.

What must happen: each write that runs is answered with its results, as in release 0.8.0. A majority works, and nothing is
lost on the way (docs/promises.md, 7).

What happens: up to a third end as unknown. Only the call that ran a transaction gets its results, so a resend is no help.

The cause: a replica applies a write before its store has read the scans. If that takes long, the coordinator asks again, and
hears a ruling. `Agreement::believe_if_alone` (crates/protocol/src/agreement.rs) then believes no part, although both come and
are equal, and `has_unseconded_values` (coordinator/parts.rs) bars the way by the rulings.

CONTROL=1 leaves out the splits, so n2 takes no copy.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from small_cluster import CONTROL, FORGETTING, Cluster, need, play, puts, verdict

CALLERS, SECONDS = 16, 15


def story():
    cluster = Cluster(3, zones="abc")
    cluster.found(dict.fromkeys(["", "p"], "n1 n2 n3"))
    for prefix in (f"{letter}/{number}" for letter in "cr" for number in range(3)):
        cluster.commit("n1", puts({f"{prefix}{row:03}": os.urandom(900) for row in range(900)}))
    cluster.stop("n2")
    for key in "" if CONTROL else "mt":
        cluster.must("range", "split", key)
    cluster.stop("n3")
    cluster.start("n2")
    time.sleep(FORGETTING)
    end = time.monotonic() + SECONDS

    def call(caller):
        answers = Counter()
        while time.monotonic() < end:
            request = puts({f"e/{caller}": 1})
            for start, limit in (b"c", b"d"), (b"r", b"s"):
                request.operations.add(scan={"start": start, "end": limit, "limit": 1100})
            answers[verdict(cluster.transact(f"n{1 + caller % 2}", request))] += 1
        return answers

    with ThreadPoolExecutor(CALLERS) as pool:
        answers = sum(pool.map(call, range(CALLERS)), Counter())
    need(answers["COMMITTED"], "no write commits")
    return not answers["UNAVAILABLE"], f"the answers are {dict(answers)}"


play(story)
