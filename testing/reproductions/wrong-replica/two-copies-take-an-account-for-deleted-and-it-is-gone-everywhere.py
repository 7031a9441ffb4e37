#!/usr/bin/env python3
"""Two copies take an account for deleted, since their source had lost it before it was sealed.

On n1, one bit turns an account's row into a deletion, under a forged seal. n3 and then n2 are each away for a split,
and for the deletion of 202 other keys, two of them next to the account. Each returns with the right row, and takes a
copy. The account is then gone from all three, and nothing raises an alarm. This is a limit of promise 12.

The source's note of deletions joins neighbouring stretches, and then covers the account.

With CONTROL=1 nothing is deleted. The row is then kept, and the range halts.
"""

import time

from faulty_cluster import FaultyCluster
from small_cluster import CONTROL, FORGETTING, play
from watched_cluster import write

ACCOUNT, HAS = "k/alice", 1_000_000
DELETED = [] if CONTROL else [b"k/alicd", b"k/alicf", *(b"c" + bytes([byte]) for byte in range(200))]


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(6, "abcdef")

    def miss(node: str, split: str) -> None:
        cluster.stop(node)
        for key in DELETED:
            cluster.commit("n4", write(key, [{"delete": {"key": key}}]))
        cluster.run("range", "split", split, timeout=20)
        time.sleep(FORGETTING)

    cluster.found({"": "n1 n2 n3", "y": "n4 n5 n6"}, system="n4 n5 n6")
    cluster.open_accounts("n4", {ACCOUNT: HAS})
    cluster.falsify("n1", ACCOUNT, None, forged=True)
    miss("n3", "x")
    cluster.stop("n2")
    cluster.start("n3")
    cluster.await_copy("n3")
    time.sleep(2)
    miss("n2", "w")
    cluster.start("n2", wait=False)
    time.sleep(2 * FORGETTING)
    balance = cluster.read("n4", ACCOUNT, 10)
    return (
        balance is not None,
        f"an account of {HAS} that nobody has touched reads {balance}, with the alarms {cluster.alarms()}",
    )


play(story)
