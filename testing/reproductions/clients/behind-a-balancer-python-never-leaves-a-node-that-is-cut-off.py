#!/usr/bin/env python3
"""A Python application reaches the cluster only through a TCP balancer, as docs/operations.md allows. The node to
which its connection was led is then cut off from its peers. The other two nodes go on serving, and the balancer leads
new connections only to them. Like most balancers, it leaves open connections alone.

What must happen: the client leaves a node that is silent, broken or refuses, and applications need to reach only a
balancer (docs/promises.md, 7 and 14; docs/operations.md, Behind a load balancer). So its payments commit again.

What happens: every call of `Client` and `AsyncClient` fails for as long as that node stays cut off. Even a new client
in the same process fails, since gRPC gives it the same connection.

Cause: `Cluster._named` in clients/python/src/tessera/_cluster.py keeps one `Link` for an address, and `Link` in
_link.py dials again only if the certificates have changed. The node still answers gRPC's pings, so the connection
lasts. The other clients keep three connections to a balancer, and replace one that has proved useless. Python could do
the same, with `grpc.use_local_subchannel_pool`.

CONTROL=1 cuts off a node to which the application has no connection.
"""

import asyncio
import itertools
import time

from scene import CONTROL, Cluster, Proxy, end
from tessera import AsyncClient, Client, Error, Transaction

SECONDS = 60
# Nothing listens at the addresses in the map, as if a firewall hid the nodes.
cluster = Cluster(advertise=lambda number: f"127.0.0.1:{9000 + number}")
healthy, turns = list(cluster.numbers), itertools.count()
balancer = Proxy(8000, lambda: cluster.port(healthy[next(turns) % len(healthy)]))
client, payment = Client(balancer.address), Transaction().add("acct/alice", 1)


async def pay(call):
    """For how long nothing committed, and how many calls failed meanwhile."""
    began, failures = time.monotonic(), []
    while time.monotonic() < began + SECONDS:
        try:
            await call()
            return True, f"paid again after {time.monotonic() - began:.1f} s and {len(failures)} failures"
        except Error as error:
            failures.append(error)
    return False, f"paid nothing for {SECONDS} s; the last of {len(failures)} failures: {failures[-1]}"


async def main():
    other = await AsyncClient.connect(balancer.address)
    for _ in range(20):
        client.transact(payment), await other.transact(payment)
    busiest = sorted(healthy, key=lambda number: -balancer.targets().count(cluster.port(number)))
    healthy.remove(victim := busiest[-1 if CONTROL else 0])
    cluster.cut_off(victim)
    time.sleep(3)
    command = cluster.run("--addr", balancer.address, "txn", "add acct/alice 1")
    command.returncode == 0 or end(2, f"the others do not serve: {command.stderr}")
    print(f"n{victim} is cut off, and `tessera txn` pays through the balancer")
    endings = await asyncio.gather(
        pay(lambda: asyncio.to_thread(client.transact, payment)),
        pay(lambda: other.transact(payment)),
        pay(lambda: asyncio.to_thread(lambda: Client(balancer.address).transact(payment))),
    )
    for name, (_, story) in zip(
        ["Client", "AsyncClient", "a new Client for each call"], endings, strict=False
    ):
        print(f"{name}: {story}")
    if all(paid for paid, _ in endings):
        end(0, "the Python clients went on paying")
    end(1, "the Python clients stayed with the node that is cut off, while two of three nodes served")


asyncio.run(main())
