#!/usr/bin/env python3
"""A Python service has a client, which one of its threads is using, and starts workers with `multiprocessing`, which forks
on Linux. Each worker makes a client of its own after the fork, as the client's error message says, and pays once. There
is no fault.

What must happen: each worker gets a verdict or an error by its deadline (docs/promises.md, 14; docs/guide.md, Start).
Refusing to make a client in such a child would be sound.

What happens: some workers in a hundred die of SIGABRT or SIGSEGV inside gRPC, with any grpcio from 1.73.1 to 1.86.1.
Up to 1.76 the parent can die too, and gets its workers' answers.

Cause: `Cluster.call` in clients/python/src/tessera/_cluster.py compares process ids only for an inherited client. A new
one runs on gRPC's inherited state, which gRPC does not reset while a call is open ("skipping fork() handlers"). The
package could note the process that first made a channel, refuse any client or feed in its children, and name "spawn".

CONTROL=1 has the parent make no client.
"""

import collections
import subprocess
import sys

from scene import CONTROL, Cluster, Proxy, end

SERVICE = """
import contextlib, multiprocessing, os, random, sys, threading, time
from tessera import Client, Error, Transaction

def work():
    with contextlib.suppress(Error):
        Client(sys.argv[1], timeout=1).transact(Transaction().add("acct/shop", 1))

client, until = sys.argv[2] == "own" and Client(sys.argv[1], timeout=1), time.monotonic() + 60
for _ in range(400):
    if client:
        threading.Thread(target=client.get, args=[f"acct/{random.randrange(10**8):08}"], daemon=True).start()
    time.sleep(random.uniform(0, 0.005))
    (worker := multiprocessing.get_context("fork").Process(target=work)).start()
    worker.join(20)
    print(worker.exitcode, flush=True)
    worker.kill()
    if time.monotonic() > until:
        break
os._exit(0)
"""

cluster = Cluster(advertise=lambda number: f"127.0.0.1:{8000 + number}")
proxies = [Proxy(8000 + number, lambda number=number: cluster.port(number)) for number in cluster.numbers]
for proxy in proxies:
    proxy.delay = 0.005
words = [sys.executable, "-c", SERVICE, proxies[0].address, "none" if CONTROL else "own"]
ended = subprocess.run(words, capture_output=True, text=True, timeout=200)
codes = collections.Counter([*ended.stdout.split(), str(ended.returncode)])
print(
    f"exit codes: {dict(codes)}",
    *{line.partition("] ")[2] for line in ended.stderr.splitlines() if "Check failed" in line},
    sep="\n",
)
if deaths := sum(count for code, count in codes.items() if not code.isdigit()):
    end(1, f"{deaths} of {codes.total()} processes were killed by a signal or hung")
end(0, f"all {codes.total()} processes ended by themselves")
