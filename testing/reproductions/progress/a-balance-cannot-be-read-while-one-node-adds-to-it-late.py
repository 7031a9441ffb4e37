#!/usr/bin/env python3
"""Three nodes each make 50 quiet adds a second to a shop's account. What is sent to n3 takes 100 ms to get there, and
nothing is lost. An application asks n1 and n2 for the shop's balance, with the Python client and its usual retries.

What must happen: the read is answered. All three replicas work and reach each other, and every add commits (promise 10).
docs/promises.md concedes that "a read that holds up quiet adds may be refused", but here no retry helps.

What happens: every try is refused as overload, for as long as the link is slow, so each read fails after its 10 seconds.

Cause: `has_stuck_tally` (crates/protocol/src/flow/admission/queues.rs) takes an add for stuck once another that is 20 ms
younger has passed it, and refuses the reads behind it. One of n3's adds is always that late.

CONTROL=1 has no slow link.
"""

import collections
import os
import sys
import threading
import time

import tessera
from relayed_nodes import Cluster, add, new_id, not_staged, pb, put

SHOP, DELAY = b"acct/shop", 0 if os.environ.get("CONTROL") else 0.1
paid = collections.Counter()


def pay(node, rate):
    def count(call):
        paid[node.name, call.code().name] += 1

    while not done.wait(1 / rate):
        request = pb.TransactRequest(id=new_id(SHOP), operations=[add(SHOP, 1, quiet=True)])
        node.transact.future(request, timeout=10).add_done_callback(count)


with Cluster("abc", ["--small"]) as cluster:
    n1, n2, n3 = cluster.nodes
    relay, done = n3.behind_a_relay(), threading.Event()
    cluster.found("--ranges", "1")
    n1.run(put(SHOP, b"0"), id=new_id(SHOP))
    relay.delay = DELAY
    for node in cluster.nodes:
        threading.Thread(target=pay, args=(node, 50), daemon=True).start()
    time.sleep(2)
    waits, failures, end = [], 0, time.monotonic() + 20
    with tessera.Client([n1.address, n2.address]) as client:
        while (began := time.monotonic()) < end:
            try:
                client.get(SHOP)
                waits.append(time.monotonic() - began)
            except tessera.Error as error:
                failures += 1
                print(f"a read failed after {time.monotonic() - began:.1f} s: {error!r}")
            time.sleep(0.05)
    done.set()
    print("payments:", dict(paid))
    if not all(paid[node.name, "OK"] for node in cluster.nodes):
        not_staged("a node has made no payments")
    words = (
        f"{failures} reads failed, and {len(waits)} were answered, in at most {max(waits, default=0):.2f} s"
    )
    print("BUG:" if failures else "RIGHT:", words)
    sys.exit(1 if failures else 0)
