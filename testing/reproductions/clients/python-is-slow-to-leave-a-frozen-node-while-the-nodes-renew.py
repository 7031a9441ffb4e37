#!/usr/bin/env python3
"""Under TLS, Python applications reach three nodes only through round-robin balancers. One node freezes, and just then
the nodes' certificates and the application's are renewed. That is repeated.

What must happen: a client "leaves a node that is silent" (35), and needs only a balancer that passes TCP (96).

What happens: payments end as unknown after 10 s, although two of three connections lead to a sound node.

CONTROL=1 renews only the application's certificate.
"""

import itertools
import os
import signal
import time

from scene import Proxy, background
from secure_cluster import SecureCluster
from small_cluster import CONTROL, need, play
from tessera import Client, Error, Transaction


class Hidden(SecureCluster):
    """Its nodes advertise addresses that the application cannot reach."""

    def start(self, *nodes, wait=True):
        for node in nodes:
            os.environ["TESSERA_CLIENT_ADVERTISE"] = f"127.0.0.1:{self.ports[node] + 1000}"
            super().start(node, wait=wait)


def story():
    cluster = Hidden(3, zones="abc")
    cluster.must("init")
    cluster.await_serving(*cluster.ports)
    cluster.certify("admin", "application")
    waits, errors = [], []

    def pay(client, key):
        while True:
            began = time.monotonic()
            try:
                client.transact(Transaction().add(key, 1))
            except Error as error:
                errors.append(error)
            waits.append(time.monotonic() - began)
            time.sleep(0.05)

    for number in range(3):
        balancer = Proxy(7000 + number, itertools.cycle(cluster.ports.values()).__next__)
        client = Client(balancer.address, certs=cluster.certs("application"))
        for key in "abc":
            background(pay, client, f"acct/{number}/{key}")
    time.sleep(4)
    need(waits and not errors, "payments fail before the fault")
    for frozen in 2 * list(cluster.ports):
        cluster.signal(signal.SIGSTOP, frozen)
        cluster.certify("admin", "application")
        for node in () if CONTROL else cluster.ports:
            cluster.certify("node", node, "--host", "127.0.0.1")
        time.sleep(12)
        cluster.signal(signal.SIGCONT, frozen)
        time.sleep(1.5)
        if errors:
            break
    return (
        not errors,
        f"{len(errors)} failed; the longest took {max(waits):.1f} s {errors[-1:]}",
    )


play(story)
