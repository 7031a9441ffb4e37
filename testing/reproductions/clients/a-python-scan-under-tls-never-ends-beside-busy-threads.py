#!/usr/bin/env python3
"""A Python service has twelve threads that compute, as when they render statements. Another thread lists a thousand rows of
4 KB with `client.scan`, from a healthy and idle cluster on loopback, under TLS.

What must happen: the scan gives its rows (promises 25 and 112). With the client of 0.8.0 it takes about a second.

What happens: each scan ends in `NotApplied` after ten seconds. The connections are dropped with "ping timeout", and with them
whatever else they carry.

Cause: `_copy` (clients/python/src/tessera/_tunnel.py) passes each TLS record of 16 KiB on in Python, with a select, a recv and
a send. After each it must win the interpreter's lock back, which takes 5 ms for each busy thread. That leaves a connection
about 200 KB/s. gRPC's own TLS needed no such lock.

CONTROL=1 leaves the busy threads out.
"""

import os
import time
from threading import Thread

from tessera import Client, Error, Scan, Transaction
from tls_cluster import CONTROL, addr, authority, end, found


def compute():
    while True:
        sum(number * number for number in range(1000))


authority()
found()
client = Client(addr(1), certs="certs/alice")
for hundred in range(10):
    rows = Transaction()
    for row in range(100):
        rows = rows.put(f"statement/{hundred}/{row}", os.urandom(4000))
    client.transact(rows)
client = Client(addr(1), certs="certs/alice")
for _ in range(0 if CONTROL else 12):
    Thread(target=compute, daemon=True).start()
failures = []
for _ in range(2):
    began = time.monotonic()
    try:
        count = len(list(client.scan(Scan.prefix("statement/"))))
        end(0, f"the scan gave {count} rows in {time.monotonic() - began:.1f} s")
    except Error as error:
        failures.append(str(error))
end(1, f"both scans failed: {failures}")
