#!/usr/bin/env python3
"""A service only settles payments: it asks for outcomes ten times a second, and sends no transactions. Operators replace
the cluster's three machines by three new ones, with `node drain` and `node remove`, one at a time. The node that the
clients ask first goes last.

What must happen: a client follows the map (docs/guide.md, Start; promise 35), and so still gets the outcome.

CONTROL=1 has each service make one payment before the last old node goes, which brings it the new map.
"""

import threading
import time

from client_drivers import drivers
from scene import CONTROL, FOLDER, Cluster, background, end, eventually, spawn
from tessera import Client, RequestId, Transaction

commands, cluster = drivers(FOLDER), Cluster(init=["--ranges", 1])
id = RequestId.new("acct/alice")
with Client(cluster.addresses) as payer:
    payer.transact(Transaction(id).add("acct/alice", 100))
    first = payer._cluster.routing.replicas_of(id.home_key)[0]
done = threading.Event()
services = {
    name: (spawn(*command, cluster.addresses, 3000, stdin=-1, stdout=-1, text=True), threading.Lock())
    for name, command in commands.items()
}


def ask(name, verb="outcome", uuid=id.uuid):
    service, lock = services[name]
    with lock:
        print(1, verb, "acct/alice acct/bob acct/count", uuid, file=service.stdin, flush=True)
        return service.stdout.readline().split(maxsplit=1)[1].strip()


def settle(name):
    while not done.is_set():
        ask(name), time.sleep(0.1)


all(ask(name) == "committed" for name in services) or end(2, "the first question failed")
for name in services:
    background(settle, name)
cluster.serve = ["--join", ",".join(f"127.0.0.1:{cluster.port(number) + 1}" for number in range(1, 4))]
for number in 4, 5, 6:
    cluster.start(number)
eventually(lambda: all(map(cluster.says, (4, 5, 6)))) or end(2, "the new nodes did not join")
cluster.addresses = ",".join(map(cluster.address, (4, 5, 6)))
for number in sorted(range(1, 4), key=lambda number: cluster.address(number) == first):
    if CONTROL and cluster.address(number) == first:
        [ask(name, "pay", "-") for name in services], time.sleep(2)
    cluster.tessera("node", "drain", f"n{number}")
    cluster.tessera("node", "remove", f"n{number}")
    cluster.processes[number].wait(60)
    print(f"n{number} is drained and removed", flush=True)
    time.sleep(2)
Client(cluster.addresses).outcome(id).committed or end(2, "a new client gets no outcome")
time.sleep(10)
done.set()
answers = {name: ask(name) for name in services}
print(*(f"{name}: {answer[:150]}" for name, answer in answers.items()), sep="\n")
lost = [name for name, answer in answers.items() if answer != "committed"]
end(1, f"these clients have lost the cluster: {lost}") if lost else end(0, "every client followed the map")
