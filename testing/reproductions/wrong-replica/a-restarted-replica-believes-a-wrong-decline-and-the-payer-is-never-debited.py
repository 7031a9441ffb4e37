#!/usr/bin/env python3
"""A restarted replica must not believe a wrong one's decline before it has read its own row (promises 3 and 12).

n1 has too low a balance for the payer. A covered payment waits briefly behind an earlier one of its payee. n2 has given
its part, and is then killed. The payment is confirmed, and n3 is killed just after it has applied it. n2 returns first,
and its disk takes 3 s for the block with the payer's row.

With CONTROL=1, n3 keeps running. FORGED=1 forges the wrong row's seal.
"""

import os
import time

from faulty_cluster import FaultyCluster, told, until_staged
from small_cluster import CONTROL, FORGETTING, need, payment, play

PAYER, PAYEE, FAR, HAS, AMOUNT = "a/alice", "m/bob", "z/shop", 9_000_000, 5_000_000


class SlowToRead(FaultyCluster):
    def wrapper(self, node: str) -> list[str]:
        slow = self.folder / f"{node}.slow"
        return super().wrapper(node) + (self.preload("slow_reads.c", SLOW_FILE=slow) if slow.exists() else [])


def story() -> tuple[bool, str]:
    cluster = SlowToRead(9)
    cluster.found({"": "n1 n2 n3", "m": "n4 n5 n6", "z": "n7 n8 n9"}, system="n2 n3 n4 n5 n6")
    cluster.open_accounts("n4", {PAYER: HAS}, {PAYEE: 1, FAR: 0})
    cluster.restart("n2")
    cluster.falsify("n1", PAYER, "1000000", forged=os.environ.get("FORGED") == "1")
    cluster.leave_in_doubt(payment(PAYEE, FAR, 1, quiet=False)[0], "n7", "n8", "n9")
    call = cluster.send("n4", payment(PAYER, PAYEE, AMOUNT, quiet=False)[0])
    time.sleep(0.1)
    need(not call.done(), "the payment does not wait for the earlier one")
    cluster.kill("n2")
    cluster.wake("n7", "n8", "n9")
    need(told(cluster.doubtful) == told(call) == "COMMITTED", "the payments do not commit")
    time.sleep(0.05)
    if not CONTROL:
        cluster.kill("n3")
    time.sleep(FORGETTING)
    (cluster.folder / "n2.slow").write_text(f"3000 {HAS}")
    cluster.start("n2")
    time.sleep(FORGETTING)
    (cluster.folder / "n2.slow").unlink()
    meanwhile = cluster.read("n4", PAYER)
    if not CONTROL:
        cluster.start("n3", wait=False)
    time.sleep(2 * FORGETTING)
    balances = cluster.balances("n4", PAYER, PAYEE, FAR)
    is_right = (type(meanwhile) is str or meanwhile == HAS - AMOUNT) and balances == [HAS - AMOUNT, AMOUNT, 1]
    return (
        is_right,
        f"after {AMOUNT} of {HAS} were paid the payer read {meanwhile}. Payer, payee and shop end with {balances}",
    )


play(until_staged(story))
