#!/usr/bin/env python3
"""A client whose uplink carries 4 Mbit/s writes two values of 1 MB in one transaction, with `tessera txn`. The link carries that
in four seconds, and the cluster is healthy.

What must happen: it commits, since a slow network costs only time (promises 10, 13 and 27).

What happens: each try ends as unknown after ten seconds, and nothing is ever written.

Cause: the Rust client takes the bytes of an answer for a sign of life (`set_arrival`, crates/client/src/dispatch.rs), but not those
of a request that is leaving. So the call fails over to both other replicas, and the three copies share the link until the
deadline. The Python client does the same.

CONTROL=1 has the same link, but only one node can be reached, so there is one copy. CLIENT=python writes with that client.
"""

import contextlib
import os
import threading
import time

from scene import CONTROL, Cluster, Proxy, end
from tessera import Client, Transaction, Unknown

VALUE = "x" * 1_000_000


class Narrow(Proxy):
    """All requests share half a million bytes a second."""

    lock, free_at = threading.Lock(), 0

    def _pass(self, source, sink, pair, holds):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 12):
                if holds == "holds_requests":
                    with Narrow.lock:
                        Narrow.free_at = due = max(Narrow.free_at, time.monotonic() - 0.005) + len(data) / 5e5
                    time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
        self._close(pair)


def write():
    if os.getenv("CLIENT") != "python":
        ended = cluster.run("--addr", links[0].address, "txn", input=f"put a {VALUE}\nput b {VALUE}\n")
        return ended.stderr if ended.returncode else None
    try:
        with Client(links[0].address) as client:
            client.transact(Transaction().put("a", VALUE).put("b", VALUE))
    except Unknown as error:
        return error


cluster = Cluster(advertise=lambda number: f"127.0.0.1:{8000 + number}")
links = [
    Narrow(8000 + number, lambda number=number: cluster.port(number))
    for number in cluster.numbers[: 1 if CONTROL else 3]
]
for _ in range(2):
    if (failure := write()) is None:
        end(0, "it has committed")
    for link in links:
        link.reset()
end(1, f"both tries failed, and `get` exits with {cluster.run('get', 'a').returncode}: {failure}")
