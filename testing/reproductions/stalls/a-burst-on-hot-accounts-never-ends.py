#!/usr/bin/env python3
"""Plain gRPC clients make transfers among hot accounts, and do what the contract says: after 400 ms without an
answer, or 100 ms after a refusal, they send the request again with the same id, for up to 10 s. They offer half
of what the cluster was just seen to carry under a flood. Then come two seconds of three times what it can
carry, and then the half again.

What must happen: a moment's overload does not outlive its cause (promises 7 and 11). 30 to 40 s after the
burst, at least half of the new transfers are answered. Before the burst 95% must have been.

Give it eight cores. It waits up to two minutes for them to be free, since a capacity that is measured beside other work is so
low that three times as much is no burst. The argument is the seconds that the burst lasts; 0 is the control.
"""

import os
import random
import sys
import time

from steady_load import Cluster, Load, account, at_least, field, new_id, zigzag

add = lambda key, n: field(3, field(5, field(1, key) + b"\x10" + zigzag(n)))
transfer = lambda payer, payee: new_id(payer) + at_least(payer, -(10**15)) + add(payer, -1) + add(payee, 1)


def idle_seconds():
    mine = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    return sum(int(words[4]) for words in map(str.split, open("/proc/stat")) if words[0] in mine) / os.sysconf("SC_CLK_TCK") / len(mine)


def await_free_cores():
    for _ in range(12):
        before = idle_seconds()
        time.sleep(10)
        if idle_seconds() - before > 9:
            return


BURST = float((sys.argv[1:] or [2])[0])

await_free_cores()
with Cluster(6, cores=max(1, min(4, len(os.sched_getaffinity(0)) // 2))) as cluster:

    def make():
        payer, payee = random.sample(range(8), 2)
        return "", transfer(account(payer * 12_500_000), account(payee * 12_500_000)), cluster.ranges[payer]["replicas"]

    flood = Load(cluster, make, 40_000, processes=4)
    time.sleep(4.5)
    capacity = flood.count("done", 1, 4) / 3
    flood.stop()
    time.sleep(4)
    load = Load(cluster, make, capacity / 2, processes=4, timeout=0.4, pause=0.1, patience=10)
    time.sleep(5)
    load.rate.value = capacity * 3
    time.sleep(BURST)
    load.rate.value = capacity / 2
    time.sleep(41.5)
    share = lambda start, end: load.count("done", start, end) / load.count("new", start, end)
    before, after = share(1, 4), share(36, 46)
    print("answers in each second:", *(load.count("done", second, second + 1) for second in range(1, 46)))
    load.stop()
    print(f"it carries {capacity:.0f}/s. Of {capacity / 2:.0f}/s it answered {before:.1%} before the burst, and {after:.1%} 30 to 40 s after it")
    sys.exit(2 if before < 0.95 else int(after < 0.5))
