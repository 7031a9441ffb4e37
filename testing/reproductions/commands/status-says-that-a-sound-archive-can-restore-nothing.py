#!/usr/bin/env python3
"""`tessera status` says that the archive "can restore no recent time", although an export of the present has the newest
row.

A small range moves while the nodes write new bases of their large ranges. The sentence stands until its new shipper has
written those, which can take hours. It shows only if a busy node ships the range next.

Only a range's shipper looks for its base, between its rounds of bases, and `status` takes a base that nobody knows of
for none.

With CONTROL=1 no new bases are asked for.
"""

import base64
import time

from small_cluster import CONTROL, need, play, until
from watched_cluster import Payer, WatchedCluster, split_at

BIG = [f"big{number}/" for number in range(6)]


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(4, zones="abcd").init("--ranges", 1, *split_at([*BIG, "shop/"]))

    def denies() -> bool:
        return "it can restore no recent time" in cluster.status()

    cluster.must("settings", "--autopilot", "paused")
    cluster.fill(BIG, 48)
    Payer(cluster.addresses, "shop/", 10)
    cluster.must("backup", "start", "--to", cluster.archive, timeout=200)
    need(until(20, lambda: not denies()), "the first bases were not written")
    # The low rate makes a base of 24 MiB take as long as one of 3 GiB does by default.
    cluster.must("settings", "--copy-rate", "2MiB")
    if not CONTROL:
        cluster.spawn("backup", "now", "--base")
        time.sleep(8)
    for _ in range(8):
        [spare] = set(cluster.ports) - set(cluster.range_at("shop/")["replicas"])
        cluster.move("shop/", f"n{int(spare[1:]) % 4 + 1}", spare)
        time.sleep(1)
        if denies():
            break
    else:
        return True, "status has not denied that the archive can be restored"
    began = time.monotonic()
    cluster.must("put", "shop/newest", "here")
    time.sleep(6)
    exported = cluster.run("export", "--from", cluster.archive)
    if exported.returncode or base64.b64encode(b"shop/newest").decode() not in exported.stdout:
        return denies(), "the present cannot be exported"
    still_denies = denies()
    until(30, lambda: not denies(), 1)
    lasted = time.monotonic() - began
    return (
        not still_denies or lasted <= 10,
        f"status denied for {lasted:.0f} s or more what an export could do",
    )


play(story)
