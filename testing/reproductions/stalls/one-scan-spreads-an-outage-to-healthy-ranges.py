#!/usr/bin/env python3
"""Range 4 loses its majority and leaves a few transfers in doubt on keys of range 1. Transfers within ranges 1, 2
and 3 go on as before. Ten seconds later somebody runs `tessera scan acct/ acct/375 --limit 5`. It touches only
ranges that have their majority, but cannot be answered while those transfers are in doubt.

What must happen: the scan is refused, or stops holding up writers once its call has ended (promise 7). At least
half of the transfers that committed before the scan commit 20 to 30 s after it.

The argument is the seconds from the outage to the scan.
"""

import random
import signal
import sys
import time

from steady_load import Cluster, Load, account, at_least, field, new_id, zigzag

add = lambda key, n: field(3, field(5, field(1, key) + b"\x10" + zigzag(n)))
transfer = lambda payer, payee: new_id(payer) + at_least(payer, -(10**15)) + add(payer, -1) + add(payee, 1)


WIDTH, DELAY = 12_500_000, float((sys.argv[1:] or [10])[0])
within = lambda index: account(index * WIDTH + random.randrange(100_000))

with Cluster(6) as cluster:
    replicas = lambda index: cluster.ranges[index]["replicas"]
    victims = [name for name in replicas(3) if name not in replicas(0)][-2:]
    if any(set(victims) <= set(replicas(index)) for index in range(3)):
        sys.exit(2)

    def bystander():
        index = random.randrange(3)
        return index + 1, transfer(within(index), within(index)), [name for name in replicas(index) if name not in victims]

    bystanders = Load(cluster, bystander, 900)
    crossing = Load(cluster, lambda: (0, transfer(within(3), within(0)), victims), 5000)
    time.sleep(4)
    # Range 1 stands still for a moment, so that some transfers are sure to be in flight.
    [cluster.signal(name, signal.SIGSTOP) for name in replicas(0)]
    time.sleep(0.03)
    [cluster.signal(name, signal.SIGSTOP) for name in victims]
    [cluster.signal(name, signal.SIGCONT) for name in replicas(0)]
    crossing.stop()
    time.sleep(DELAY)
    answer = cluster.run("scan", "acct/", "acct/375", "--limit", "5").strip()
    print("the scan:", answer[:200], flush=True)
    time.sleep(max(0, bystanders.zero + 36 + DELAY - time.time()))
    shares = lambda start, end: [bystanders.count("done", start, end, n) / bystanders.count("new", start, end, n) for n in (1, 2, 3)]
    end = int(34 + DELAY)
    before, after = shares(1, end - 30), shares(end - 10, end)
    bystanders.stop()
    for when, found in (("before the scan", before), ("20 to 30 s after it", after)):
        print(f"{when}, of the transfers within ranges 1, 2 and 3 committed:", ", ".join(f"{share:.1%}" for share in found))
    sys.exit(2 if "error" not in answer or min(before) < 0.8 else int(min(after) < min(before) / 2))
