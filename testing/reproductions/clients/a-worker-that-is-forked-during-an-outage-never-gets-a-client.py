#!/usr/bin/env python3
"""The nodes are out of reach for four seconds. A parent's read times out after half a second, and the parent then forks a
worker, as a server does that replaces its workers. It has no call and no feed open. The worker makes its own client, as the guide
says, and tries again while that fails.

What must happen: the worker gets a client once the nodes are back (promises 12 and 112), as with the client of 0.8.0. The guide
refuses a child only "if a call or a feed is still open".

What happens: `Client` raises `Rejected`, "forked from a client's while a call or a feed was open", for all of the worker's life.

Cause: the open call is the client's own. `Cluster.follow` (clients/python/src/tessera/_cluster.py) asks for the map in the
background, for ten seconds, and `Forks.before` (_forks.py) waits one second for it and does not cancel it. The
application can neither see nor await that call.

CONTROL=1 has no outage.
"""

import contextlib
import os
import signal
import time

from scene import CONTROL, Cluster, end
from tessera import Client, Error, NotApplied, Transaction


def work():
    until = time.monotonic() + 15
    while time.monotonic() < until:
        try:
            Client(cluster.addresses).put("acct/alice", "100")
            return 0
        except Error as error:
            failure = error
            time.sleep(0.5)
    print(repr(failure), flush=True)
    return 1


def signal_all(which):
    for number in cluster.numbers:
        cluster.signal(number, which)


cluster = Cluster()
client = Client(cluster.addresses)
client.put("acct/alice", "0")
if not CONTROL:
    signal_all(signal.SIGSTOP)
with contextlib.suppress(NotApplied):
    client.transact(Transaction().get("acct/alice"), timeout=0.5)
time.sleep(1)
if (worker := os.fork()) == 0:
    os._exit(work())
time.sleep(1.5)
signal_all(signal.SIGCONT)
code = os.waitstatus_to_exitcode(os.waitpid(worker, 0)[1])
end(int(code != 0), f"the worker ended with {code}, and the parent reads {client.get('acct/alice').value}")
