#!/usr/bin/env python3
"""A client is revoked while one node is stopped. Later that node is started in the usual way, with all its peers in reach.
The revoked client keeps calling it. Its puts commit, although it sent each of them long after the revocation.

Promise 84, and "nothing once it is expired or revoked" (docs/promises.md). The limits are for a node that is cut off, and
for requests that were already taken. This node is never cut off, and takes them only because it does not wait to hear.

Cause: once the disk is read, `RevokedNames::follow` (crates/node/src/revoked.rs) publishes its old list as `Known`.
`Caller::admit` (crates/server/src/caller.rs) then lets requests in, and nothing checks them again when the node has heard
from its peers and runs them. Only `administer` waits, with `hear_from_peers`. A fix: keep the list `Provisional` for
requests until the member serves.

With CONTROL=1 the node confirms the revocation before it is stopped.
"""

import contextlib
import itertools
import threading
import time

from tls_cluster import (
    CONTROL,
    addr,
    authority,
    cert,
    dial,
    end,
    found,
    must,
    nodes,
    put,
    serve,
    tls_context,
    whole_call,
)


def keep_putting(who, limit):
    context = tls_context(who)
    while time.time() < limit:
        time.sleep(0.005)
        with contextlib.suppress(OSError), dial(context, addr(1)) as connection:
            for stream in itertools.takewhile(lambda _: time.time() < limit, itertools.count(1, 2)):
                connection.sendall(whole_call(stream, "Store/Transact", put((b"acct/%d" % stream, b"1000"))))
                time.sleep(0.001)


authority()
found()
for restart in range(1, 7):
    who = f"wallet{restart}"
    cert("read-write", who, "--prefix", "acct/")
    if CONTROL:
        must("cert", "revoke", who)
    nodes[1].terminate()
    nodes[1].wait()
    if not CONTROL:
        must("cert", "revoke", who, via=[2])
    threads = [threading.Thread(target=keep_putting, args=(who, time.time() + 3)) for _ in range(4)]
    serve(1)
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    if rows := must("scan", "--prefix", "acct/").count("acct/"):
        end(1, f"BUG: at restart {restart}, the revoked client wrote {rows} rows")
end(0, "the revoked clients wrote nothing")
