#!/usr/bin/env python3
"""The key of n1 was stolen, and a stand-in with it listens on n1's port. The authority is replaced in the three rounds of
docs/security.md, on the other nodes and in the folder of running applications. The applications then go on paying.

What must happen: "nobody trusts the old one", and clients are safe from the key, with no restart (promises 50, 53 and 92).

What happens: Go and Java keep their open connection to the stand-in, and believe its COMMITTED. Python and Rust do not.

Cause: they read the folder only when they dial, and never check an open connection again.

CONTROL=1 starts the stand-in only after the third round.
"""

import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc

from client_drivers import drivers
from stolen_key import key_of, replace_authority, stand_in
from tls_cluster import CONTROL, T, addr, authority, cert, end, found, must, nodes, spawned

ACCOUNTS, HOLDERS = [f"acct/{n}" for n in range(1, 7)], ["alice", "n2", "n3"]
DRIVERS = drivers(".")


def pay(name, counter):
    confirmed = 0
    for account in ACCOUNTS:
        print(1, "pay", account, f"{account}/payee", counter, "-", file=clients[name].stdin, flush=True)
        confirmed += clients[name].stdout.readline().split()[1] == "committed"
    return confirmed


authority()
found()
for account in ACCOUNTS:
    must("range", "split", account)
    must("put", account, 100000)
clients = {
    name: subprocess.Popen(
        [*command, addr(2), "5000"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        env=os.environ | {"TESSERA_CERTS": "certs/alice"},
    )
    for name, command in DRIVERS.items()
}
spawned.extend(clients.values())
for name in clients:
    must("put", name, "x")
    pay(name, "before")
nodes[1].kill()
nodes[1].wait()
if not CONTROL:
    server = stand_in(1, key_of("n1"))
for _ in range(8):
    time.sleep(0.4)
    for name in clients:
        pay(name, "before")

replace_authority(HOLDERS)
if CONTROL:
    server = stand_in(1, key_of("n1"))
time.sleep(float(os.environ.get("WAIT", 3)))

confirmed = dict.fromkeys(clients, 0)
for _ in range(8):
    time.sleep(0.4)
    for name in clients:
        confirmed[name] += pay(name, name)
kept = {name: must("get", name, via=(2,)).count("x") - 1 for name in clients}
end(int(kept != confirmed), f"after the third round, {confirmed} were confirmed, and the cluster has {kept}")
