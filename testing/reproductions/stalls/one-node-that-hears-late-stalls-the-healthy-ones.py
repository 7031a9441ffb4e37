#!/usr/bin/env python3
"""Zipf transfers go to a random replica of the payer's range, as they do from plain gRPC clients or through a load
balancer. Then the link that brings n1 its peers' letters is cut down to a quarter of what it was carrying. n1
still sends at once, but hears seconds late. Every range keeps a healthy majority.

What must happen: 15 to 45 s after the link was cut down, 90% of the transfers that are sent to the five healthy
nodes commit (promise 7).

With the argument `spared`, the control, n1 gets no requests.
"""

import multiprocessing
import random
import sys
import time

from steady_load import PORT, Cluster, Load, account, at_least, field, new_id, zigzag

add = lambda key, n: field(3, field(5, field(1, key) + b"\x10" + zigzag(n)))
transfer = lambda payer, payee: new_id(payer) + at_least(payer, -(10**15)) + add(payer, -1) + add(payee, 1)


import asyncio
import bisect
import itertools

SPARED, PROXY = "spared" in sys.argv, PORT + 30
carried, limit = multiprocessing.RawValue("d", 0), multiprocessing.RawValue("d", 0)


async def link():
    """Passes on what the peers send to n1, at `limit` bytes a second in all."""
    busy_until = 0

    async def pump(reader, writer, is_inbound):
        nonlocal busy_until
        try:
            while data := await reader.read(4096):
                carried.value += len(data) * is_inbound
                if is_inbound and limit.value:
                    busy_until = max(busy_until, time.time() - 0.01) + len(data) / limit.value
                    await asyncio.sleep(busy_until - time.time())
                writer.write(data)
        except OSError:
            pass
        writer.close()

    async def serve(reader, writer):
        try:
            answers, node = await asyncio.open_connection("127.0.0.1", PORT + 1)
        except OSError:
            return writer.close()
        await asyncio.gather(pump(reader, node, True), pump(answers, writer, False))

    await (await asyncio.start_server(serve, "127.0.0.1", PROXY)).serve_forever()


multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(link()), daemon=True).start()
with Cluster(6, first=["--peer-advertise", f"127.0.0.1:{PROXY}"]) as cluster:
    weights = list(itertools.accumulate((rank + 1) ** -0.99 for rank in range(100_000)))

    def draw():
        rank = bisect.bisect(weights, random.random() * weights[-1])
        return rank % 8 * 12_500_000 + rank

    def make():
        payer, payee, crosses = draw(), draw(), random.random() < 0.2
        while payee == payer or (payer // 12_500_000 != payee // 12_500_000) != crosses:
            payee = draw()
        node = random.choice([name for name in cluster.ranges[payer // 12_500_000]["replicas"] if name != "n1" or not SPARED])
        return "n1" if node == "n1" else "healthy", transfer(account(payer), account(payee)), [node]

    load = Load(cluster, make, 1500)
    time.sleep(1)
    carried.value = 0
    time.sleep(4)
    limit.value = carried.value / 4 / 4
    time.sleep(46.5)
    share = lambda start, end: load.count("done", start, end, "healthy") / load.count("new", start, end, "healthy")
    before, after = share(1, 4), share(20, 50)
    print("commits at the healthy nodes in each second:", *(load.count("done", second, second + 1, "healthy") for second in range(1, 50)))
    load.stop()
    print(f"n1 gets {limit.value / 1000:.0f} kB/s. Of the transfers sent to the healthy nodes, {before:.1%} committed before, and {after:.1%} after")
    sys.exit(2 if before < 0.95 else int(after < 0.9))
