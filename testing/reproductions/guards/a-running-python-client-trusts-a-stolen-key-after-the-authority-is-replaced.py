#!/usr/bin/env python3
"""The key of n1 was stolen, so the authority is replaced in the three rounds of docs/security.md, on every node and in the folder
of running Python applications, which are idle meanwhile. Later n1 is down, and a stand-in with its old certificate listens on its port.

What must happen: "nobody trusts the old one", and clients are safe from the key, with no restart (promises 50 and 53).

What happens: the clients send the stand-in their payments and believe its COMMITTED, although the cluster has never seen them.

Cause: gRPC connects again by itself, with the pins that `Connection._meet` (clients/python/src/tessera/_connection.py) once gave
it. Only a probe of a shunned node reads the folder again (`Link.renew` in _link.py), so the old key passes until then.

CONTROL=1 makes the clients anew after the third round.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc

from tessera import Client, Transaction
from tls_cluster import CONTROL, T, addr, authority, cert, end, found, must, nodes

ACCOUNTS, HOLDERS = ["acct/1", "acct/2", "acct/3"], ["alice", "n1", "n2", "n3"]


def trust(*folders):
    for holder in HOLDERS:
        Path("certs", holder, "ca.crt").write_text("".join(Path(it, "ca.crt").read_text() for it in folders))
    time.sleep(2)


def connect():
    return [Client(addr(2), certs="certs/alice") for _ in range(8)]


def pay():
    return sum(
        client.transact(Transaction().add(account, 1)).committed for client in clients for account in ACCOUNTS
    )


authority()
found()
# With three ranges, the client prefers each node for one.
for account in ACCOUNTS[1:]:
    must("range", "split", account)
stolen = tuple(Path("certs/n1", name).read_bytes() for name in ("tls.key", "tls.crt"))
clients = connect()
confirmed = pay()

cert("ca", "--dir", "new")
trust("new", "certs")
for holder in HOLDERS:
    cert(
        *(("admin", holder) if holder == "alice" else ("node", holder, "--host", "127.0.0.1")), "--dir", "new"
    )
    for name in "tls.key", "tls.crt":
        shutil.copy(Path("new", holder, name), Path("certs", holder))
time.sleep(2)
trust("new")
if CONTROL:
    clients = connect()

nodes[1].kill()
nodes[1].wait()
answer = T.TransactResponse(outcome={"verdict": "VERDICT_COMMITTED"}, results=[{}]).SerializeToString()
calls = {"Transact": grpc.unary_unary_rpc_method_handler(lambda *_: answer)}
stand_in = grpc.server(
    ThreadPoolExecutor(2), [grpc.method_handlers_generic_handler("tessera.v1.Store", calls)]
)
stand_in.add_secure_port(addr(1), grpc.ssl_server_credentials([stolen]))
stand_in.start()
time.sleep(2)
confirmed += pay()
kept = sum(int(must("get", account, via=(2,))) for account in ACCOUNTS)
end(int(kept != confirmed), f"{confirmed} payments were confirmed, and the cluster has {kept}")
