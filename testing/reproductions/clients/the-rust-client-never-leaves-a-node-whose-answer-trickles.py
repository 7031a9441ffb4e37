#!/usr/bin/env python3
"""The link from one of three nodes to its clients is congested, and carries 60 KB a second. The other two nodes are healthy. A
value of 1 MB is read with `tessera get`, which uses the Rust client. Each node takes its turn as the slow one.

What must happen: the read is answered, since a majority works and can be reached (promises 10 and 35). The command of 0.8.0 and the
Go, Java and Python clients get it from another node at once.

What happens: it exits with 3 after ten seconds. In an application, all payments that the client gives that node meanwhile stand behind
the answer, go to no other node, and end as `Unknown`.

Cause: `set_arrival` (crates/client/src/dispatch.rs) counts a node as heard, and `may_hedge` forbids every hedge of its calls, for as
long as a frame arrives each second. Neither asks whether the answer can be whole by the deadline, or whose answer it is.

CONTROL=1 congests no link.
"""

import contextlib
import time

from scene import CONTROL, Cluster, Proxy, end
from tessera import Client

RATE, BURST = 60_000, 1 << 16


class Shaped(Proxy):
    is_congested, free_at = False, 0

    def _pass(self, source, sink, pair, holds):
        with contextlib.suppress(OSError):
            while data := source.recv(1400):
                if self.is_congested and holds == "holds_answers":
                    self.free_at = max(self.free_at, time.monotonic() - BURST / RATE) + len(data) / RATE
                    time.sleep(max(0, self.free_at - time.monotonic()))
                sink.sendall(data)
        self._close(pair)


cluster = Cluster(advertise=lambda number: f"127.0.0.1:{8000 + number}")
links = [Shaped(8000 + number, lambda number=number: cluster.port(number)) for number in cluster.numbers]
with Client(cluster.addresses) as client:
    client.put("statement", "x" * 1_000_000)
for index, link in [*enumerate(links)] * 3:
    link.is_congested, began = not CONTROL, time.monotonic()
    ended = cluster.run("--addr", links[index - 1].address, "get", "statement")
    link.is_congested = False
    if ended.returncode:
        took = time.monotonic() - began
        end(1, f"beside a slow n{index + 1}, the read failed after {took:.0f} s: {ended.stderr.strip()}")
end(0, "all nine reads were answered")
