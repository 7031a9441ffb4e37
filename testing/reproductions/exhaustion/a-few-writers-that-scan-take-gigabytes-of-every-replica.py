#!/usr/bin/env python3
"""Three nodes with default settings hold 64 MB: 16 ranges of 1,000 rows of 4 kB. For 20 s, 24 callers (CALLERS) of the Python
client each send one transaction after another, of about 100 bytes: scan the first 1,000 rows of `acct/`, and put one key.
The script stops early if a node reaches 3 GiB.

What must happen: such work is refused or paced. No node grows by over 1 GB (promise 11), as in the stories beside this one.

Cause: a writer's scan is read in every range of its span, by every replica, each up to a whole answer of 4 MiB, and all those
pages are sent to the coordinator, which keeps them until it has every range's. That is up to 64 MiB on each replica, and three
times that on the way to the coordinator, for one request. Nothing counts them beforehand. The pacer (crates/server/src/pacer.rs)
reserves one answer of 4 MiB, and gives even that up after half a second. `is_heavy` (crates/protocol/src/replica/executor/run.rs)
goes by the cells that a share reads, so a scan is light and never waits for `has_room_for_results`. `results::complete` starts
the scan, and `Context::send_results` (flow/admission/weight.rs) queues its pages without a bound for five seconds.
A fix: count a share with scans as heavy by its budget, and charge the coordinator's `spread` for the pages that it will be sent.

CONTROL=1 sends the scan and the put as two transactions.
CONTROL=2 sends read-only transactions with one scan for each range, which one replica reads.
"""

import collections
import functools
import os
import threading
import time

from small_disks import Cluster, end, wait_for
from tessera import Client, Error, Scan, Transaction

RANGES, ROWS, CALLERS, MEBIBYTES_MAX = 16, 1000, int(os.environ.get("CALLERS", 24)), 3072
answers, done = collections.Counter(), threading.Event()


def call(number):
    client, scan, key = Client(cluster.addresses), Scan.prefix("acct/", limit=ROWS), f"job/{number}"
    apart, together = (
        [Transaction().scan(scan), Transaction().put(key, "1")],
        [Transaction().scan(scan).put(key, "1")],
    )
    if os.environ.get("CONTROL") == "2":
        together = [
            functools.reduce(
                Transaction.scan,
                (Scan.prefix(f"acct/{it:02}/", limit=ROWS) for it in range(RANGES)),
                Transaction(),
            )
        ]
    while not done.is_set():
        try:
            for transaction in apart if os.environ.get("CONTROL") == "1" else together:
                answers[client.transact(transaction, timeout=10).verdict.name] += 1
        except Error as error:
            answers[type(error).__name__] += 1


with Cluster() as cluster:
    cluster.found(
        "--ranges",
        "1",
        *(word for number in range(1, RANGES) for word in ("--split-at", f"acct/{number:02}")),
    )
    client = Client(cluster.addresses)
    for first in range(0, RANGES * ROWS, 100):
        transaction = Transaction()
        for row in range(first, first + 100):
            transaction = transaction.put(f"acct/{row // ROWS:02}/{row:05}", os.urandom(4000))
        client.transact(transaction, timeout=30)
    time.sleep(2)
    before, began = [node.mebibytes() for node in cluster.nodes], time.monotonic()
    for number in range(CALLERS):
        threading.Thread(target=call, args=[number], daemon=True).start()
    wait_for(lambda: any(node.mebibytes() > MEBIBYTES_MAX for node in cluster.nodes), 20)
    done.set()
    peaks = [node.mebibytes() for node in cluster.nodes]
    found = f"after {time.monotonic() - began:.0f} s and {dict(answers)}, the nodes had peaked at {peaks} MiB, from {before}"
    if any(
        peak - start > 1024 or node.process.poll() is not None
        for peak, start, node in zip(peaks, before, cluster.nodes, strict=False)
    ):
        end(1, f"BUG: {found}")
    end(0 if answers["COMMITTED"] else 2, found)
