#!/usr/bin/env python3
"""One of three replicas has a wrong balance for a merchant, with valid checksums. The merchant takes a hundred quiet payments a
second, half from its own range and half from a range whose nodes are 40 ms away. All nodes work, and every payment commits.
The adds pass one another, so they compare no balance. The comparison of the hottest keys exists for just this case.

What must happen: replicas compare "the hottest keys every minute, and all rows every week" (docs/promises.md, 12). Here those
periods are set to 2 s and 10 s, so within a minute the wrong replica is outvoted and raises an alarm.

What happens: the merchant's balance is never compared for as long as the payments last. A comparison is an exact read, and
`Latecomers::admit` (crates/protocol/src/flow/admission/queues.rs) refuses every exact read of a key whose first add has been
passed by one that is 20 ms younger (`has_stuck_tally`). With a steady stream of slower adds that is always so, though none is
stuck. `Scrubber::on_compared` (crates/protocol/src/scrubber.rs) drops a refused hot key without a count, a log line or a retry.
The only sign is that the comparison of all rows becomes overdue, which by default takes a week, and names no key.

A fix: give a comparison its vote, and do not withdraw it, if the adds ahead of it are moving. Report hot keys that go unjudged.
CONTROL=1 leaves the delay out. PERIODS=default keeps the default periods, and watches for 200 s.
"""

import collections
import os
import threading
import time

from far_nodes import DELAY, FAR, Spread
from small_cluster import CONTROL, need, payment, pb, play, verdict

MERCHANT, RIGHT, WRONG = "acct/merchant", 1_000_000, 9_000_000
PERIODS, WATCH = (
    ([], 200) if os.environ.get("PERIODS") else (["--compare-hot", "2s", "--compare-all", "10s"], 60)
)


def story():
    cluster = Spread(6, PERIODS, zones="abc")
    cluster.found({"": "n1 n2 n3", "far/": " ".join(FAR)})
    payers = {f"{place}/{n}": 10**6 for place in ("far", "close") for n in range(100)}
    cluster.open_accounts("n1", {MERCHANT: RIGHT}, payers)
    cluster.delay = 0 if CONTROL else DELAY
    cluster.plant("n2", [MERCHANT], RIGHT, WRONG)
    need(not cluster.disputes("n1", "n2", "n3"), "the row was found before the payments began")

    calls, is_over = [], threading.Event()

    def pay():
        while not is_over.wait(0.01):
            payer = f"{('far', 'close')[len(calls) % 2]}/{len(calls) // 2 % 100}"
            calls.append(
                cluster.begin("n1", "Store/Transact", payment(payer, MERCHANT, 1)[0], pb.TransactResponse, 8)
            )

    threading.Thread(target=pay, daemon=True).start()
    began = time.monotonic()
    while not (alarms := cluster.disputes("n1", "n2", "n3")) and time.monotonic() - began < WATCH:
        time.sleep(0.5)
    took = time.monotonic() - began
    for node in ("n1", "n2", "n3"):
        counters = getattr(cluster.report(node), "counters", {})
        print(
            node,
            {
                name: count
                for name, count in sorted(counters.items())
                if any(word in name.lower() for word in ("compared", "refused", "passed", "withdrawn"))
            },
        )
    print(cluster.run("status").stdout)
    is_over.set()
    time.sleep(0.1)
    answers = collections.Counter(
        call.code().name if call.exception() else verdict(call.result()) for call in calls
    )
    if alarms:
        return True, f"the wrong balance was found after {took:.0f} s"
    need(answers["COMMITTED"] > 0.9 * len(calls), f"the payments did not commit: {dict(answers)}")
    need(
        cluster.run("check").returncode == 9 or cluster.disputes("n1", "n2", "n3"),
        "the replicas do not differ",
    )
    return (
        False,
        f"after {took:.0f} s and these payments, {dict(answers)}, n2 still had its wrong balance, and nobody had found it",
    )


play(story)
