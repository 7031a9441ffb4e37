#!/usr/bin/env python3
"""Under TLS, a Python application reaches six nodes only through a round-robin balancer. The node that it is connected to
freezes, and the application's certificate is renewed just then.
The balancer keeps that node, as one does that checks only TCP, which a frozen process's kernel still accepts.

What must happen: a client "leaves a node that is silent" (35), and needs to reach "only a load balancer that passes TCP"
(96). Five of six connections lead to a sound node.

What happened: payments ended without a verdict after 10 s.

CONTROL=1 plays the same without TLS. With EJECT=SECONDS the balancer drops the frozen node after that time.
"""

import itertools
import os
import signal
import time

from scene import Proxy, background
from secure_cluster import SecureCluster
from small_cluster import CONTROL, Cluster, need, play
from tessera import Client, Error, Transaction

SECONDS = 35


class Hidden(Cluster if CONTROL else SecureCluster):
    """Its nodes advertise addresses that the application cannot reach."""

    def start(self, *nodes, wait=True):
        for node in nodes:
            os.environ["TESSERA_CLIENT_ADVERTISE"] = f"127.0.0.1:{self.ports[node] + 1000}"
            super().start(node, wait=wait)


def story():
    cluster = Hidden(6, zones="abc")
    cluster.must("init")
    cluster.await_serving(*cluster.ports)
    turns, ejected = itertools.cycle(cluster.ports.values()), {}
    balancer = Proxy(7000, lambda: next(it for it in turns if time.monotonic() < ejected.get(it, 1e99)))
    client = Client(balancer.address, certs=None if CONTROL else cluster.certs("admin"))
    paid, errors = [], []

    def pay(key):
        while True:
            try:
                client.transact(Transaction().add(key, 1))
                paid.append(time.monotonic())
            except Error as error:
                errors.append(error)
            time.sleep(0.05)

    for number in range(4):
        background(pay, f"acct/{2 * number}")
    time.sleep(5)
    need(paid and not errors, "payments fail before the fault")
    port, frozen = balancer.targets()[-1], time.monotonic()
    cluster.signal(signal.SIGSTOP, next(node for node, it in cluster.ports.items() if it == port))
    ejected[port] = frozen + float(os.environ.get("EJECT", 1e9))
    CONTROL or cluster.certify("admin", "admin")
    time.sleep(SECONDS)
    times = [frozen, *(at for at in paid if at > frozen), time.monotonic()]
    gap = max(later - earlier for earlier, later in itertools.pairwise(times))
    return not errors, f"{len(times) - 2} paid, {len(errors)} failed, none paid for {gap:.1f} s {errors[-1:]}"


play(story)
