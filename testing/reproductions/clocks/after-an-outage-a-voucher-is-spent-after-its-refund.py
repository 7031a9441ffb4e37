#!/usr/bin/env python3
"""Once a transaction has found that a row has gone, no later one may find it again, even after an outage (promises 2 and
15).

A voucher is a row with a lifetime. A purchase is guarded by its existence, and adds to `spent` and to a merchant whose
range is 40 ms away. The refund is guarded by its absence, and reads `spent`. No order of the two lets `spent` rise
after the refund. The whole cluster was off for a third of its retention, so its horizon lags.

With CONTROL=1 there is no outage.
"""

import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from faulty_cluster import FaultyCluster, add
from small_cluster import CONTROL, need, play, verdict
from watched_cluster import write

MERCHANT, COUNT, SECONDS = "m/shop", 50, 55
NEAR, FAR = ["n1", "n2", "n3"], ["n4", "n5", "n6"]


def key(number: int, name: str) -> bytes:
    return f"a/{number:03}/{name}".encode()


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(6, "abc", far=" ".join(FAR))
    cluster.found({"": " ".join(NEAR), "m": " ".join(FAR)}, flags=["--retention", "60s"])
    first = int(time.time() * 1000) + 12_000
    vouchers = [
        {"key": key(n, "voucher"), "value": b"x", "expires_unix_ms": first + 1000 * n} for n in range(COUNT)
    ]
    cluster.commit("n1", write("a", [{"timed_put": it} for it in vouchers]))
    if not CONTROL:
        cluster.outage(20)
    cluster.delay(0.04)
    current, refunds, purchases, end = 0, {}, [], time.monotonic() + SECONDS

    def buy(n: int) -> None:
        request = write(MERCHANT, [add(key(n, "spent").decode(), 1), add(MERCHANT, 1)])
        request.guards.add(key=key(n, "voucher"), exists=True)
        if verdict(answer := cluster.transact(random.choice(NEAR), request, 3)) == "COMMITTED":
            purchases.append((n, int(answer.results[0].entries[0].value)))

    def refund(n: int) -> None:
        nonlocal current
        request = write(
            "a", [{"get": {"key": key(n, "spent")}}, {"put": {"key": key(n, "refunded"), "value": b"x"}}]
        )
        for name in "voucher", "refunded":
            request.guards.add(key=key(n, name), exists=False)
        if verdict(answer := cluster.transact(random.choice(NEAR), request, 3)) == "COMMITTED":
            refunds[n] = sum(int(it.value) for it in answer.results[0].entries)
        if n in refunds or (type(answer) is not str and answer.outcome.failed_index == 1):
            current = max(current, n + 1)

    def sell(_: int) -> None:
        cluster.transact(random.choice(FAR), write(MERCHANT, [add(MERCHANT, 1)]), 3)

    def repeat(work: Callable[[int], None], pause: float) -> None:
        with ThreadPoolExecutor(40) as pool:
            while time.monotonic() < end and current < COUNT:
                pool.submit(lambda: work(current))
                time.sleep(random.uniform(0, 2 * pause))

    threads = [
        threading.Thread(target=repeat, args=it) for it in ((buy, 0.04), (refund, 0.015), (sell, 0.02))
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    late = {n for n, total in purchases if n in refunds and total > refunds[n]}
    need(late or len(refunds) >= 20, f"only {len(refunds)} vouchers went")
    return (
        not late,
        f"of {len(refunds)} vouchers that had gone and were refunded, {len(late)} were spent afterwards",
    )


play(story)
