#!/usr/bin/env python3
"""A client is revoked while one zone of three is stopped. Later that zone's nodes are started together, with all their peers in reach.
The revoked client keeps calling them.

What must happen: it writes nothing (promise 84). No node is cut off, and each put is sent long after the revocation.

What happened: some of its puts committed. A node took its list for current after one peer's packet, even that of a peer which had
missed the revocation too.

With CONTROL=1 the zone's nodes are started a second apart.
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

ALL, ZONE = range(1, 10), (1, 4, 7)


def keep_putting(who, node, limit):
    context = tls_context(who)
    while time.time() < limit:
        time.sleep(0.005)
        with contextlib.suppress(OSError), dial(context, addr(node)) as connection:
            for stream in itertools.takewhile(lambda _: time.time() < limit, itertools.count(1, 2)):
                row = b"acct/%d/%d" % (node, stream), b"1000"
                connection.sendall(whole_call(stream, "Store/Transact", put(row)))
                time.sleep(0.001)


authority()
found(ALL)
for restart in range(1, 7):
    who = f"wallet{restart}"
    cert("read-write", who, "--prefix", "acct/")
    for node in ZONE:
        nodes[node].terminate()
    for node in ZONE:
        nodes[node].wait()
    must("cert", "revoke", who, via=[2])
    threads = [threading.Thread(target=keep_putting, args=(who, node, time.time() + 4)) for node in ZONE]
    for thread in threads:
        thread.start()
    for node in ZONE:
        serve(node)
        time.sleep(1 if CONTROL else 0)
    for thread in threads:
        thread.join()
    if rows := must("scan", "--prefix", "acct/", via=[2]).count("acct/"):
        end(1, f"BUG: at restart {restart}, the revoked client wrote {rows} rows")
end(0, "the revoked clients wrote nothing")
