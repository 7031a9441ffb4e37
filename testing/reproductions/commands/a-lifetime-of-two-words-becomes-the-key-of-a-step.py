#!/usr/bin/env python3
"""The step `put-for 1h 30m KEY VALUE` must be refused or read as it was meant, and not write the key `30m` (promise 14).

With CONTROL=1 the lifetime is written as `1h30m`.
"""

from small_cluster import CONTROL, play
from watched_cluster import WatchedCluster


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(3, small=True).init()
    code = cluster.run(
        "txn", "add acct/1 -5", f"put-for {'1h30m' if CONTROL else '1h 30m'} acct/1/receipt paid"
    ).returncode
    rows = {it["key"]: it["value"] for it in cluster.must("scan")["entries"]}
    is_right = (code == 2 and not rows) or rows == {"acct/1": "-5", "acct/1/receipt": "paid"}
    return is_right, f"the command exits with {code}, and has written {rows}"


play(story)
