#!/usr/bin/env python3
"""Three small nodes run 20 ms apart, and nothing fails. 48 callers each ask one of them for up to four statements a second.
A statement lists the ten newest rows of five accounts, which lie in five ranges, and its answer has under 2 KB.

What must happen: they are answered. A request with a deadline, here of 10 s, waits its turn (docs/promises.md, 11).

What happens: only about 25 a second are answered, and a seventh to a third of the calls are refused as overload.

The cause: each range's scan with a limit of four or more counts as 4 MiB once there are five of them, whatever the rows' size
(`Pages::of` in crates/protocol/src/flow/admission/pages.rs). So a node runs four statements at a time, or one if it is small.

CONTROL=1 lists four accounts.
"""

import random
import threading
from collections import Counter

from machines import CONTROL, Cluster, Relay, end, new_id, pb, put, scan, time

ACCOUNTS, CALLERS, SECONDS = "abcde", 48, 10

with Cluster("abc", flags=["--small"]) as cluster:
    for node in cluster.nodes:
        Relay(node, 0.01)
    cluster.found("--ranges", 1, *(word for key in ACCOUNTS[1:] for word in ("--split-at", key)))
    node.run(*(put(f"{it}/{row}".encode(), b"paid") for it in ACCOUNTS for row in range(10)), id=new_id(b"a"))
    time.sleep(2)
    scans = [scan(f"{it}/".encode(), f"{it}0".encode(), limit=10, reverse=True) for it in ACCOUNTS]
    codes, until = [], time.monotonic() + SECONDS

    def ask():
        while time.monotonic() < until:
            answer = node.call(*(scans[:4] if CONTROL else scans))
            codes.append("OK" if isinstance(answer, pb.TransactResponse) else answer.code().name)
            time.sleep(random.random() / 2)

    callers = [threading.Thread(target=ask) for _ in range(CALLERS)]
    for caller in callers:
        caller.start()
    for caller in callers:
        caller.join()
    end(int(codes.count("OK") < 0.95 * len(codes)), f"the statements get {dict(Counter(codes))}")
