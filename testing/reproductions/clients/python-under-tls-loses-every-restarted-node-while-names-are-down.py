#!/usr/bin/env python3
"""Three nodes with TLS give clients their host names. A Python application is paying through them when its name server dies. The
nodes are then restarted one at a time, at the same addresses.

What must happen: its payments go on, since a range commits while its majority works (promises 10 and 35). They do with the
client of 0.8.0, for which gRPC kept each name's last addresses.

What happens: the client never connects again while the name server is dead.

Cause: `_look_up` (clients/python/src/tessera/_tunnel.py) keeps only a slow lookup's answer, and that for one use. It has no last
answer to fall back on when a lookup fails, as crates/access/src/dial.rs has.

CONTROL=1 leaves the name server up.
"""

import os
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

from tessera import Client, Error, Transaction
from tls_cluster import CONTROL, addr, authority, cert, end, must, nodes, page, serve, until

NAME_SERVER = "127.0.0.53"
LOOPBACK_RECORD = b"\xc0\x0c\0\1\0\1\0\0\0\x1e\0\4\x7f\0\0\1"
dead = set()


def serve_names(ip):
    port = socket.socket(type=socket.SOCK_DGRAM)
    port.bind((ip, 53))
    while True:
        query, asker = port.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        records = int(question[-3] == 1)
        header = query[:2] + b"\x81\x80\0\1\0" + bytes([records]) + bytes(4)
        if ip not in dead:
            port.sendto(header + question + records * LOOPBACK_RECORD, asker)


if not os.environ.get("INSIDE"):
    subprocess.run(["unshare", "-mn", "true"], check=True)
    inside = subprocess.run(["unshare", "-mn", sys.executable, __file__], env=os.environ | {"INSIDE": "1"})
    sys.exit(inside.returncode)
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
Path("resolv.conf").write_text(f"nameserver {NAME_SERVER}\n")
subprocess.run(["mount", "--bind", "resolv.conf", "/etc/resolv.conf"], check=True)
threading.Thread(target=serve_names, args=(NAME_SERVER,), daemon=True).start()

authority()
names = {n: addr(n).replace("127.0.0.1", f"db{n}.internal") for n in (1, 2, 3)}
for n, name in names.items():
    cert("node", f"n{n}", "--host", "127.0.0.1", "--host", f"db{n}.internal")
    serve(n, "--client-advertise", name)
must("init", "--ranges", 1)
client, payment = Client(list(names.values()), certs="certs/alice"), Transaction().add("acct/1", 1)
client.transact(payment)

if not CONTROL:
    dead.add(NAME_SERVER)
for n, name in names.items():
    nodes[n].terminate()
    nodes[n].wait()
    serve(n, "--client-advertise", name)
    until(lambda n=n: page("alice", n, "/readyz")[0] == 200, 30) or end(2, f"n{n} is not ready")
for _ in range(3):
    began = time.monotonic()
    try:
        client.transact(payment)
        end(0, f"the application paid after {time.monotonic() - began:.1f} s")
    except Error as error:
        failure = error
end(1, f"the application paid nothing for 30 s: {failure}")
