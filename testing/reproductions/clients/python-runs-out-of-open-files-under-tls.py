#!/usr/bin/env python3
"""A Python process with the usual limit of 1,024 open files has 600 connections under TLS, as one client has in a cluster of 600
nodes. Here 200 clients stand for that one, each connected to three nodes.

What must happen: every read is answered (promise 35), as with the client of 0.8.0, which takes one file for each connection.

What happens: after about 250 connections the process has no files left, for the client or anything else. Calls end in `NotApplied`.

Cause: the tunnel (clients/python/src/tessera/_tunnel.py) takes four files for each connection: gRPC's socket, the proxy's two, and
the epoll of `_copy`'s selector.

CONTROL=1 allows 4,096 files.
"""

import os
import resource

from tessera import Client, Error
from tls_cluster import CONTROL, addr, authority, end, found, must

KEYS = "a", "b", "c"

authority()
found()
for key in KEYS[1:]:
    must("range", "split", key)
_, most = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (4096 if CONTROL else 1024, most))
clients, failure = [], None
try:
    for _ in range(200):
        clients.append(Client(addr(1), certs="certs/alice"))
        for key in KEYS:
            clients[-1].get(key)
except Error as error:
    failure = error
resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
files = len(os.listdir("/proc/self/fd"))
end(int(bool(failure)), f"{len(clients)} clients have {files} files open; the failure: {failure}")
