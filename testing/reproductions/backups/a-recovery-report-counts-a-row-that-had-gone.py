#!/usr/bin/env python3
"""The report of `range recover` must not give a row that had gone as the value before a torn transaction (promise 15).

200 vouchers of 900 lapse. Twenty refunds of 5 are then added to those keys, and the shop's range is lost before it has
shipped the debits. The books must be off by exactly what the report says.

With CONTROL=1 the lapsed rows are deleted first.
"""

import time

from faulty_cluster import FaultyCluster, add, until_staged
from small_cluster import CONTROL, need, play, puts, until
from tessera import Client, Scan
from watched_cluster import write

VOUCHERS = [f"acct/{number:03}/voucher" for number in range(200)]


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(6, "abc")

    def total() -> int:
        return sum(int(entry.value) for entry in Client(cluster.addresses[:3]).scan(Scan("", "")))

    cluster.found({"": "n1 n2 n3", "m": "n4 n5 n6"}, flags=["--retention", "2m"])
    cluster.must("backup", "start", "--to", cluster.archive, "--tick", "5s")
    cluster.commit("n1", puts({"shop": 100_000}))
    cluster.in_bulk(map(str.encode, VOUCHERS), {"timed_put": {"value": b"900", "keep_for_ms": 1000}})
    need(until(40, lambda: cluster.read("n1", VOUCHERS[0]) is None), "the vouchers do not go")
    if CONTROL:
        cluster.in_bulk(map(str.encode, VOUCHERS), {"delete": {}})
    cluster.must("backup", "now")
    books = total()
    for key in VOUCHERS[:20]:
        cluster.commit("n1", write(key, [add("shop", -5), add(key, 5)]))
    cluster.kill("n4", "n5", "n6")
    time.sleep(3)
    standing = [it for torn in cluster.recover("n4,n5,n6")["torn"] for it in torn["standing"]]
    need(standing, "the lost nodes had shipped everything")
    said, true = sum(int(it["after"] or 0) - int(it["before"] or 0) for it in standing), total() - books
    return said == true, f"the report says that the books are off by {said:+}, and they are off by {true:+}"


play(until_staged(story))
