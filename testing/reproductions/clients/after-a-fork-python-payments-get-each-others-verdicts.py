#!/usr/bin/env python3
"""A Python service reads one key as it starts, and then forks a worker, as `gunicorn --preload` and `multiprocessing` do.
The worker makes a client of its own after the fork, as the client's error message says, from another of the cluster's
addresses. It never touches its parent's. Two of its threads then pay, from a full account and from an empty one.
Packets take a few milliseconds, as between zones, and there is no fault.

What must happen: each call gets its own verdict. A payment that was answered COMMITTED stays, and a client never calls a
paid payment unpaid (docs/promises.md, 1 and 14). Refusing to make a client in such a child would be sound too.

What happens: the second payment gets the first one's answer. One from the empty account is reported as COMMITTED, or one
from the full account as GUARD_FAILED, though neither has run.

Cause: `Cluster.call` in clients/python/src/tessera/_cluster.py compares process ids only for an inherited client, while
`Link._dial` in _link.py takes its connection from gRPC's global pool, which the child has inherited too. gRPC has closed
that connection's socket in the child, and the worker's first own socket gets the same number. So two connections write
to one socket with the same stream numbers, and an answer does not name its request. Setting
`grpc.use_local_subchannel_pool` keeps a new client from the inherited connections.

It shows with grpcio 1.73.1, the oldest that the package allows, and up to 1.78.2, but not with 1.80.1 or 1.86.1. So the service
runs on the test tools' Python that has the oldest. CONTROL=1 has the parent make no client.
"""

import collections
import importlib.metadata
import json
import subprocess

from scene import CONTROL, Cluster, Proxy, end, repo
from tessera import Client, RequestId

PYTHON = repo() / "target/tools/python-oldest/bin/python"
GRPC = subprocess.check_output([PYTHON, "-c", "import grpc; print(grpc.__version__)"], text=True).strip()
SERVICE = """
import contextlib, json, os, signal, sys, threading, time
from tessera import Client, Error, RequestId, Transaction

parents_address, workers_address, first, second = sys.argv[1:]

def pay(payer):
    id = RequestId.new(payer)
    with contextlib.suppress(Error):
        receipt = own.transact(Transaction(id).if_at_least(payer, 1).add(payer, -1).add(f"{payer}/shop", 1))
        os.write(1, json.dumps([payer, str(id.uuid), receipt.verdict.name]).encode() + b"\\n")

if parents_address:
    client = Client(parents_address)
    client.get(first)
    time.sleep(0.1)
if os.fork():
    os.wait()
else:
    signal.alarm(15)
    own = Client(workers_address)
    own.get(second)
    (thread := threading.Thread(target=pay, args=[first])).start()
    time.sleep(0.009)
    pay(second)
    thread.join()
os._exit(0)
"""

cluster = Cluster(advertise=lambda number: f"127.0.0.1:{8000 + number}")
proxies = [Proxy(8000 + number, lambda number=number: cluster.port(number)) for number in cluster.numbers]
judge, told, wrong = Client(cluster.addresses), [], collections.Counter()
# For each node, an account whose payments go to it.
homes = {judge._cluster.routing.replicas_of(b"acct/%d1" % digit)[0]: f"acct/{digit}1" for digit in range(10)}
for home in homes.values():
    judge.put(f"{home}/full", "1000")
for proxy in proxies:
    proxy.delay = 0.006
refused = 0
for turn in range(36):
    parent, worker = proxies[turn % 3].address, proxies[(turn + 1) % 3].address
    first, second = ["full", "empty"][:: -1 if turn % 2 else 1]
    words = ["" if CONTROL else parent, worker, f"{homes[parent]}/{first}", f"{homes[worker]}/{second}"]
    service = subprocess.run([PYTHON, "-c", SERVICE, *words], capture_output=True)
    told += map(json.loads, service.stdout.splitlines())
    refused += b"this process was forked from a client's" in service.stderr
for payer, uuid, verdict in told:
    if (truth := judge.outcome(RequestId(payer, uuid)).verdict.name) != verdict:
        wrong[
            f"a payment from the {payer.rpartition('/')[2]} account was told {verdict}, and its outcome is {truth}"
        ] += 1
for story, count in wrong.items():
    print(f"{count} times, {story}")
if wrong:
    end(1, f"with grpcio {GRPC}, {wrong.total()} of {len(told)} payments got another's verdict")
if not CONTROL and f"grpcio>={GRPC}" not in importlib.metadata.requires("tessera-kv"):
    end(
        2,
        f"nothing went wrong with grpcio {GRPC}, which is not the oldest that the package allows",
    )
if not told and refused < 36:
    end(2, f"no worker paid, and only {refused} were refused a client")
end(0, f"all {len(told)} verdicts were the payments' own, and {refused} workers were refused a client")
