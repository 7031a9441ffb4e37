#!/usr/bin/env python3
"""One thread that pages through a span stops payments on other keys, if the links between nodes are narrow.

Each of three nodes can receive 20 Mbit/s from its peers. One thread scans rows that no transfer touches, in pages of 4
MB. A third of the transfers are given up. That breaks promise 7.

Large reads are paced only by CPU. Their pages share a connection with the votes, and a page that is late is sent again
while the earlier copies are still queued.

With CONTROL=1 the links carry 10 Gbit/s.
"""

import contextlib
import subprocess
import threading
import time

from small_cluster import CONTROL, need, play
from tessera import Client, Error, Scan
from watched_cluster import Transfers, WatchedCluster, split_at

MBIT, PREFIXES = 10_000 if CONTROL else 20, [f"doc/{part:x}" for part in range(16)]
LOAD = ("--accounts", 5000, "--rate", 300)


def shell(line: str) -> None:
    subprocess.run(line.split(), check=True)


def keep_reading(client: Client) -> None:
    while True:
        with contextlib.suppress(Error):
            for _ in client.scan(Scan("doc/0", "doc0", 10_000)):
                pass


def story() -> tuple[bool, str]:
    shell("ip link set lo mtu 1500")
    cluster = WatchedCluster(3).init(*split_at(PREFIXES))
    cluster.fill([f"{it}/" for it in PREFIXES], 30, rows=500, size=400)
    time.sleep(2)
    shell("tc qdisc add dev lo root handle 1: htb")
    for number, port in enumerate(cluster.ports.values(), 1):
        shell(f"tc class add dev lo parent 1: classid 1:{number} htb rate {MBIT}mbit quantum 1500")
        shell(f"tc qdisc add dev lo parent 1:{number} bfifo limit {max(2500 * MBIT, 140_000)}")
        shell(f"tc filter add dev lo parent 1: u32 match ip dport {port + 1} 0xffff flowid 1:{number}")
    need(Transfers(cluster, *LOAD, "--seconds", 3).result()["errors"] == 0, "transfers fail with no reader")
    load = Transfers(cluster, *LOAD, "--seconds", 15)
    threading.Thread(target=keep_reading, args=[Client(cluster.addresses)], daemon=True).start()
    told = load.result()
    return told[
        "errors"
    ] == 0, f"{told['errors']} of 4,500 transfers were given up, and the p99 was {told['p99_ms']} ms"


play(story)
