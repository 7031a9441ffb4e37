#!/usr/bin/env python3
"""The key of n1 was stolen, so the authority is replaced in the three rounds of docs/security.md, on every node and in the folder
of running Python applications, which are idle meanwhile. Later n1 is down, and a stand-in with its old certificate listens on its port.

What must happen: "nobody trusts the old one", and clients are safe from the key, with no restart (promises 50 and 53).

What happens: the clients send the stand-in their payments and believe its COMMITTED, although the cluster has never seen them.

Cause: gRPC connects again by itself, with the pins that `Connection._meet` (clients/python/src/tessera/_connection.py) once gave
it. Only a probe of a shunned node reads the folder again (`Link.renew` in _link.py), so the old key passes until then.

CONTROL=1 makes the clients anew after the third round.
"""

import time

from stolen_key import key_of, replace_authority, stand_in
from tessera import Client, Transaction
from tls_cluster import CONTROL, addr, authority, end, found, must, nodes

ACCOUNTS, HOLDERS = ["acct/1", "acct/2", "acct/3"], ["alice", "n1", "n2", "n3"]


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
stolen = key_of("n1")
clients = connect()
confirmed = pay()

replace_authority(HOLDERS)
if CONTROL:
    clients = connect()

nodes[1].kill()
nodes[1].wait()
server = stand_in(1, stolen)
time.sleep(2)
confirmed += pay()
kept = sum(int(must("get", account, via=(2,))) for account in ACCOUNTS)
end(int(kept != confirmed), f"{confirmed} payments were confirmed, and the cluster has {kept}")
