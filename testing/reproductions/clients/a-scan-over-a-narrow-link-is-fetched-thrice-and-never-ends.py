#!/usr/bin/env python3
"""An operator on a link of 8 Mbit/s lists 1,000 rows of 4 KB with `tessera scan`. The link carries them in four seconds,
and the cluster is healthy.

What must happen: a range answers while its majority works, and a slow network costs only time (docs/promises.md, 7).

What happens: each try exits with 3, "no node answered before the deadline". The command has no flag that would help.
Python's `Client.scan` fails alike with its default `slow`.

Cause: `Health::tick` in crates/client/src/dispatch/health.rs counts only whole answers, so a node that is sending a large
one looks silent. The call fails over to both other replicas, and the three copies share the link until the deadline.
Bytes that arrive could count as a sign of life.

CONTROL=1 has the same link, but only one node can be reached, so there is one copy. CLIENT=python scans with that client.
"""

import contextlib
import os
import threading
import time

from scene import CONTROL, Cluster, Proxy, end
from tessera import Client, NotApplied, Scan, Transaction


class Narrow(Proxy):
    """All answers share a million bytes a second."""

    lock, free_at = threading.Lock(), 0

    def _pass(self, source, sink, pair, holds):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 13):
                if holds == "holds_answers":
                    with Narrow.lock:
                        Narrow.free_at = due = max(Narrow.free_at, time.monotonic() - 0.005) + len(data) / 1e6
                    time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
        self._close(pair)


cluster = Cluster(advertise=lambda number: f"127.0.0.1:{8000 + number}")
links = [
    Narrow(8000 + number, lambda number=number: cluster.port(number))
    for number in cluster.numbers[: 1 if CONTROL else 3]
]
with Client(cluster.addresses) as client:
    for start in range(0, 1000, 100):
        rows = Transaction()
        for number in range(start, start + 100):
            rows = rows.put(f"doc/{number:03}", "x" * 4000)
        client.transact(rows)
for _ in range(3):
    if os.getenv("CLIENT") == "python":
        with contextlib.suppress(NotApplied), Client(links[0].address) as client:
            if len(list(client.scan(Scan.prefix("doc/")))) == 1000:
                end(0, "the rows were listed")
        continue
    began, ended = (
        time.monotonic(),
        cluster.run("--addr", links[0].address, *["scan", "--prefix", "doc/", "--limit", "1000"]),
    )
    print(f"exit code {ended.returncode} after {time.monotonic() - began:.1f} s", ended.stderr.strip())
    if len(ended.stdout.splitlines()) == 1000:
        end(0, "the rows were listed")
end(1, "three scans failed, though the link carries their answer in four seconds")
