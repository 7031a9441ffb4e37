#!/usr/bin/env python3
"""Three nodes run with TLS, and n1 is cut off from the others. An admin is revoked. An operator, who reaches each node only
through a forwarded port, then moves the cluster with `import --from-cluster`, naming all three ports, and `init --restore`.

What must happen: the restored cluster refuses that admin, or else the import fails. It "keeps the cluster's revoked clients
and removed nodes, so the restored cluster shuts them out" (docs/backup.md, Export and import).

What happens: the import succeeds without a warning. It has a row that was written after the revocation, but not the
revocation, and the revoked admin overwrites a balance in the new cluster.

Cause: `read` (crates/tessera/src/import/cluster.rs) takes the rows from the majority, but the map from the first node to
answer. `catch_up` asks the others through that node, and returns false since no majority has answered. That is ignored.

CONTROL=1 cuts no node off.
"""

import contextlib
import socket
import subprocess
import threading

from groups import in_group
from tls_cluster import ARCHIVES, CONTROL, PORT, authority, cert, end, found, must, nodes, serve, tessera

URL, OLD, NEW = f"{ARCHIVES}/move", (1, 2, 3), (5, 6, 7)
N1, OPERATOR, FORWARDED = 7001, 7002, 8000


def carry(source, sink):
    with contextlib.suppress(OSError):
        while chunk := source.recv(1 << 16):
            sink.sendall(chunk)
        sink.shutdown(socket.SHUT_RDWR)


def forward(n):
    listener = socket.create_server(("127.0.0.1", FORWARDED + n))
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", PORT + 3 * n))
        for ends in (near, far), (far, near):
            threading.Thread(target=carry, args=ends, daemon=True).start()


def drop(packets):
    rule = f"table ip wall {{ chain out {{ type filter hook output priority 0; {packets} drop; }}; }}"
    subprocess.run(["nft", rule], check=True)


authority()
cert("admin", "mallory")
for n in OLD:
    serve(n, before=in_group(N1) if n == 1 else ())
    threading.Thread(target=forward, args=(n,), daemon=True).start()
must("init", "--ranges", 1)
must("put", "acct/1", 1, who="mallory")
drop(f"meta skgid {OPERATOR} tcp dport {PORT + 3}-{PORT + 11}")
if not CONTROL:
    drop(f"meta skgid {N1} tcp dport {PORT + 6}-{PORT + 11}")
    drop(f"tcp dport {PORT + 4}")
print("cert revoke:", *tessera("cert", "revoke", "mallory", via=(2, 3)))
if tessera("get", "acct/1", who="mallory", via=(2, 3))[0] != 8:
    end(2, "the old cluster does not refuse the admin")
must("put", "acct/1", 100, via=(2, 3))

ports = ",".join(f"127.0.0.1:{FORWARDED + n}" for n in OLD)
words = ["tessera", "import", "--from-cluster", ports, "--to", URL, "--certs", "certs/alice"]
if code := subprocess.run([*in_group(OPERATOR), *words], timeout=60).returncode:
    end(2 if CONTROL else 0, f"the import ends with {code}")
for process in nodes.values():
    process.kill()
    process.wait()
found(NEW, init=("--restore", URL))
print("the restored balance is", must("get", "acct/1", via=NEW))
code, text = tessera("put", "acct/1", 0, who="mallory", via=NEW)
end(int(code == 0), f"the revoked admin's put ends with {code}: {text}")
