#!/usr/bin/env python3
"""n3 is stopped, and misses 16 values of 1 MB, in 8 ranges. It returns behind a steady link of 10 Mbit/s, which loses nothing, and
carries that in 13 s. Nothing more is written. Two minutes later the link has been full throughout, has carried those writes nine
times over, and n3 is still not ready. It asks for blocks again and again, replays hardly any, and never falls back to a copy.

RATE, MISSED, VALUE and RANGES change the figures. With small values, or at 40 to 100 Mbit/s, it caught up after 1.5 to 4 times the bytes.

What must happen: a node that was away catches up, and once the faults end everything goes on by itself (docs/promises.md,
promise 7). No document names a least speed for links.

Cause: `Replay::ask` (crates/protocol/src/replica/catch_up/blocks.rs) gives a request up after `block_patience`, which is 1 s and two
round trips, or as soon as its source is quiet, which it seems to be while a large packet is on its way. `on_block` drops a block whose
request was given up. A node may have at least 16 requests open (`BLOCK_REQUESTS_MIN`, context/quotas.rs), for blocks of about 512 KiB or one large write,
and each new request queues behind the answers to the old ones. A fix: take a late block if it is still the next, and after a lapse
double the patience and ask for fewer at once.

It needs `tc`. CONTROL=1 has a link ten times as fast.
"""

import os
import re
import shutil
import subprocess as sp
import time

from fleet import CONTROL, found, must, not_staged, say, tessera, verdict
from tessera import Client

RATE, MISSED, VALUE, RANGES = (
    int(float(os.environ.get(name, usual)))
    for name, usual in [("RATE", 10e6), ("MISSED", 16e6), ("VALUE", 1e6), ("RANGES", 8)]
)
RATE *= 10 if CONTROL else 1
os.environ["LARGE"] = "1"
n1, n2, n3 = found("abc", "--ranges", RANGES)
must("settings", "--autopilot", "paused")
n3.stop()
with Client([n1.addr, n2.addr]) as client:
    for number in range(MISSED // VALUE):
        client.put(
            f"acct/{(2 * (number % RANGES) + 1) * 50_000_000 // RANGES:08}/{number}", os.urandom(VALUE)
        )
time.sleep(7)
for words in [
    "ip link set lo mtu 1500",
    "tc qdisc add dev lo root handle 1: htb",
    f"tc class add dev lo parent 1: classid 1:1 htb rate {RATE}bit quantum 1500",
    f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {11001 + 3 * n3.slot} 0xffff flowid 1:1",
]:
    if not shutil.which(words.split()[0]) or sp.run(words.split()).returncode:
        not_staged("tc does not work here")
n3.start()
began = time.time()
while time.time() - began < 120:
    time.sleep(10)
    carried, dropped = map(
        int,
        re.search(
            r"Sent (\d+) .*dropped (\d+)",
            sp.check_output(["tc", "-s", "class", "show", "dev", "lo"], text=True),
        ).groups(),
    )
    replayed = re.findall(r'"block_replayed"} (\d+)', n3.page("/metrics")[1])
    say(
        f"the link has carried {carried // 10**6} MB and dropped {dropped} packets; /readyz gives {n3.page('/readyz')[0]}, blocks replayed: {replayed}"
    )
    if carried > MISSED and n3.is_ready() and tessera("check", seconds=10)[0] == 0:
        verdict(False, f"n3 has caught up within {time.time() - began:.0f} s")
if carried < 4 * MISSED:
    not_staged("the link was not what held n3 back")
verdict(True, f"n3 has missed {MISSED // 10**6} MB, has been sent {carried // 10**6} MB, and is still behind")
