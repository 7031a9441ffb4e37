#!/usr/bin/env python3
"""A Python job has a time limit of one second, which a signal's handler enforces by raising. It calls `read_then_write`
under a saved id while the nodes are frozen, so the alarm interrupts the function's first read. The call goes on until
its own deadline, and then raises `Unknown` in place of the handler's exception.

What must happen: a handler's exception ends the call, as it does without a saved id
(journal/bugs/an-alarm-makes-read-then-write-decline-a-payment-that-it-has-made.md).

Cause: `Tries._instead_of` (clients/python/src/tessera/_tries.py) skips `_confirm` for an interrupted read, but still
calls `_settle`. That waits for the cluster, and its error or its replay takes the exception's place.

With CONTROL=1 the call has no saved id.
"""

import signal
import time

from scene import CONTROL, Cluster, end
from tessera import Client, RequestId, Transaction


class TimeIsUp(Exception):
    pass


def on_alarm(*_):
    raise TimeIsUp


cluster = Cluster()
client = Client(cluster.addresses)
client.put("acct/alice", "100")
for number in cluster.numbers:
    cluster.signal(number, signal.SIGSTOP)
time.sleep(0.5)
signal.signal(signal.SIGALRM, on_alarm)
signal.alarm(1)
began = time.monotonic()
try:
    client.read_then_write(
        lambda reads: Transaction().add("acct/alice", int(reads.get("acct/alice"))),
        id=None if CONTROL else RequestId.new("acct/alice"),
    )
except Exception as error:
    took = time.monotonic() - began
    end(int(took > 5 or not isinstance(error, TimeIsUp)), f"{type(error).__name__} after {took:.1f} s")
end(2, "frozen nodes answered")
