#!/usr/bin/env python3
"""Three nodes with TLS advertise host names, as in the manual. The first of an application's two name servers dies, as it
does when its zone is lost. Every name still resolves through the second, and all nodes are healthy. The application starts.

What must happen: its payments commit. Network faults cost only time, and a range commits while its majority works
(docs/promises.md, the fault model and 7). The client paid while gRPC did its TLS.

What happens: the Python client never connects, for as long as that name server is dead.

Cause: `Tunnel._connect` (clients/python/src/tessera/_tunnel.py) looks the name up anew within each of gRPC's attempts to
connect. The resolver takes its default five seconds, but gRPC gives each attempt two (`min_reconnect_backoff_ms` in _link.py),
and the late answer is thrown away. gRPC itself looked names up outside that limit, and kept the addresses.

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
from tls_cluster import CONTROL, addr, authority, cert, end, must, serve

FIRST, SECOND, SECONDS = "127.0.0.53", "127.0.0.54", 30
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
Path("resolv.conf").write_text(f"nameserver {FIRST}\nnameserver {SECOND}\n")
subprocess.run(["mount", "--bind", "resolv.conf", "/etc/resolv.conf"], check=True)
for ip in FIRST, SECOND:
    threading.Thread(target=serve_names, args=(ip,), daemon=True).start()

authority()
names = {n: addr(n).replace("127.0.0.1", f"db{n}.internal") for n in (1, 2, 3)}
for n, name in names.items():
    cert("node", f"n{n}", "--host", "127.0.0.1", "--host", f"db{n}.internal")
    serve(n, "--advertise", name)
must("init", "--ranges", 1)
must("put", "acct/1", 100)

if not CONTROL:
    dead.add(FIRST)
began = time.monotonic()
print(f"db3.internal is {socket.gethostbyname('db3.internal')}, found in {time.monotonic() - began:.1f} s")
began, client, failures = time.monotonic(), None, []
while time.monotonic() < began + SECONDS:
    try:
        client = client or Client(list(names.values()), certs="certs/alice")
        client.transact(Transaction().add("acct/1", 1))
        end(0, f"the application paid after {time.monotonic() - began:.1f} s")
    except Error as error:
        failures.append(error)
end(1, f"the application paid nothing for {SECONDS} s; the last of {len(failures)} failures: {failures[-1]}")
