"""A revoked holder who keeps calling n1 while that is restarted."""

import os
import select
import ssl
import threading
import time

from tls_cluster import (
    ARCHIVES,
    CONTROL,
    addr,
    dial,
    must_json,
    nodes,
    not_staged,
    page,
    serve,
    tessera,
    tls_context,
    until,
    whole_call,
)


def revoke_everywhere(who):
    if must_json("cert", "revoke", who)["unconfirmed"]:
        not_staged("a node did not confirm the revocation")
    for n in 1, 2, 3:
        if tessera("get", "acct/1", who=who, via=[n])[0] != 8:
            not_staged(f"n{n} does not refuse {who}")
    time.sleep(3)


def keep_calling(context, calls):
    sent, limit = 0, time.time() + 1
    try:
        with dial(context, addr(1)) as connection:
            connection.setblocking(False)
            while time.time() < limit:
                readable, writable, _ = select.select(
                    [connection], [connection] * (sent < len(calls)), [], 0.1
                )
                try:
                    if readable and not connection.recv(1 << 20):
                        return
                except ssl.SSLWantReadError:
                    pass
                try:
                    if writable:
                        sent += connection.send(calls[sent : sent + 16384])
                except ssl.SSLWantWriteError:
                    pass
    except OSError:
        pass


def restarts(who, method, request_of, connections, most):
    """Yields the number of each restart once n1 is ready again."""
    context, limit = tls_context(who), time.time() + 220
    calls = memoryview(
        b"".join(whole_call(stream, method, request_of(stream)) for stream in range(1, 100_000, 2))
    )
    for restart in range(1, most + 1):
        if time.time() > limit:
            return
        nodes[1].terminate()
        nodes[1].wait()
        open("n1.log", "w").close()
        serve(1, "--archives", ARCHIVES)
        awaited = "a member of the cluster" if CONTROL else "listening"
        if not until(lambda awaited=awaited: awaited in open("n1.log").read(), 30, 0.001):
            not_staged("n1 did not start")
        if CONTROL:
            time.sleep(0.2)
        threads = [
            threading.Thread(target=keep_calling, args=(context, calls))
            for _ in range(int(os.environ.get("CONNECTIONS", connections)))
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        if not until(lambda: page(None, 1, "/readyz")[0] == 200, 30):
            not_staged("n1 did not become ready")
        time.sleep(1)
        yield restart
