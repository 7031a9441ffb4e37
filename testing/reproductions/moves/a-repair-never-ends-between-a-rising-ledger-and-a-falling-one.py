#!/usr/bin/env python3
"""A range of 10 MB takes 2,500 rows a second, of 1 kB each. Half have keys that rise with time. The other half lie further on,
under keys that fall with time, as in a list with the newest first. One replica dies, and the autopilot replaces it by a node
that is 20 ms away. No row is wrong.

What must happen: the repair ends, or is turned back. A copy converges under writes (docs/internals, Epochs and moves), and
"appends cannot outrun" a comparison (W3).

What happens: the copy is installed within seconds, and the learner keeps up. But it gets no vote for as long as the writers
write, so the range stays on two voters.

The cause: `awaits_vetting` (crates/protocol/src/replica/secondhand.rs) waits for as long as pages are borne out, even in a
range that is short of a replica. Pages from the front never pass the rising keys, nor those from the end the falling ones,
since a node compares one page of 128 KiB at a time.

CONTROL=1 swaps the two, so that they grow away from each other. With ROWS=0 nobody writes, which shows
how long the comparison alone holds up a repair.
"""

import itertools
import os
import threading
import time

from far_nodes import Spread
from small_cluster import CONTROL, admin_pb2, need, pb, play, puts, until

ROWS, BATCH, SECONDS = int(os.environ.get("ROWS", 2500)), 50, 120
RISING, FALLING = "za" if CONTROL else "az"


def value():
    return os.urandom(50) * 20


def append(cluster):
    began = time.monotonic()
    for first in itertools.count(0, BATCH):
        time.sleep(max(0, began + 2 * first / ROWS - time.monotonic()))
        keys = ((f"{RISING}/{n:09}", f"{FALLING}/{10**9 - 1 - n:09}") for n in range(first, first + BATCH))
        request = puts({key: value() for pair in keys for key in pair})
        cluster.begin("n1", "Store/Transact", request, pb.TransactResponse, 10).add_done_callback(id)


def story():
    cluster = Spread(6, zones="abccab")
    cluster.found({"": "n1 n2 n3"})
    for batch in range(20):
        cluster.commit("n1", puts({f"m/{batch:04}{row:04}": value() for row in range(500)}))
    cluster.must("settings", "--repair", "on", "--repair-after", "5s")
    cluster.delay = 0.020
    cluster.kill("n3")
    if ROWS:
        threading.Thread(target=append, args=[cluster], daemon=True).start()
    need(until(60, lambda: cluster.count("n4", "copy_installed"), 0.5), "n4 takes no copy")
    began = time.monotonic()

    def has_ended():
        return not cluster.must("status")["ranges"][0]["moving"]

    if until(SECONDS, has_ended, 1):
        return True, f"the repair ended {time.monotonic() - began:.0f} s after its copy"
    is_current = all(it.condition == admin_pb2.CONDITION_CURRENT for it in cluster.report("n4").ranges)
    need(is_current, "this machine is too slow for the learner to keep up")
    pages = cluster.count("n4", "page_compared")
    return False, f"{SECONDS} s after its copy, n4 is current and has compared {pages} pages, and has no vote"


play(story)
