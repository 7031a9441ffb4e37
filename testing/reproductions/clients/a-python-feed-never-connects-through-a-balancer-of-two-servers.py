#!/usr/bin/env python3
"""Two healthy feed servers with TLS, each with its own certificate, stand behind a balancer that takes them in turn. A Python
consumer follows the feed through it.

What must happen: it gets the feed, as the command does.

What happens: it never connects, and ends with CERTIFICATE_VERIFY_FAILED.

Cause: `Pins.learn` (clients/python/src/tessera/_tls.py) stops at the first repeat while it knows one certificate. So its own
handshake always meets one server, and gRPC's connection, which is the balancer's next, always meets the other.

CONTROL=1 gives the balancer only one of the servers.
"""

import contextlib
import socket
from itertools import cycle
from pathlib import Path
from threading import Thread

from tessera import Error, Feed
from tls_cluster import ARCHIVES, CONTROL, authority, cert, end, found, must, not_staged, spawn, until

BALANCER, SERVERS, URL = 10990, (10991, 10994), f"{ARCHIVES}/ledger"


def pass_on(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def balance(listener):
    for port in cycle(SERVERS[:1] if CONTROL else SERVERS):
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for way in ends, ends[::-1]:
            Thread(target=pass_on, args=way, daemon=True).start()


authority()
found()
must("backup", "start", "--to", URL)
must("put", "acct/1", 100)
must("backup", "now")
for port in SERVERS:
    name = f"feed{port}"
    cert("feed", name, "--host", "127.0.0.1")
    spawn(f"tessera feed serve --from {URL} --listen 127.0.0.1:{port} --certs certs/{name}".split(), name)
    if not until(lambda name=name: "serving the feed" in Path(f"{name}.log").read_text(), 20):
        not_staged(f"{name} does not serve")
Thread(target=balance, args=(socket.create_server(("127.0.0.1", BALANCER)),), daemon=True).start()
try:
    next(iter(Feed(f"127.0.0.1:{BALANCER}", certs="certs/alice", timeout=20)))
    end(0, "the consumer has its first batch")
except Error as error:
    end(1, f"both servers work, but the consumer got nothing for 20 s: {error}")
