#!/usr/bin/env python3
"""While the horizon lags, the report of `range recover` must give the former value of an expired row that was still there.

The cluster is off for 25 s, with a retention of 60 s, so rows go late. Ten transactions each find a voucher of 900, put
0 in its place and credit the shop. The shop's range is lost before it has shipped the credits, and is recovered 30 s
later (promise 15).

With VERSION=10 the cluster has that version, which does not record how late rows went. With
CONTROL=1 there is no outage.
"""

import os
import time

from faulty_cluster import FaultyCluster, add
from small_cluster import CONTROL, need, play
from watched_cluster import write

VOUCHERS = [b"a/%d" % number for number in range(10)]
VERSION = ["--cluster-version", os.environ["VERSION"]] if "VERSION" in os.environ else []


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(6, "abc")
    cluster.found({"": "n1 n2 n3", "m": "n4 n5 n6"}, flags=["--retention", "60s", *VERSION])
    cluster.must("backup", "start", "--to", cluster.archive, "--tick", "5s")
    cluster.in_bulk(
        VOUCHERS, {"timed_put": {"value": b"900", "expires_unix_ms": int(time.time() * 1000) + 22_000}}
    )
    if not CONTROL:
        cluster.outage(25)
    cluster.must("backup", "now")
    time.sleep(5.3 - time.time() % 5)
    for key in VOUCHERS:
        request = write(key, [{"put": {"key": key, "value": b"0"}}, add("shop", 900)])
        request.guards.add(key=key, exists=True)
        cluster.commit("n1", request)
    cluster.kill("n4", "n5", "n6")
    time.sleep(30)
    before = [it["before"] for torn in cluster.recover("n4,n5,n6")["torn"] for it in torn["standing"]]
    need(before, "nothing is torn")
    return set(before) == {"900"}, f"the torn transactions had found 900, and the report gives them {before}"


play(story)
