#!/usr/bin/env python3
"""A Python service runs with GRPC_ENABLE_FORK_SUPPORT=0, the usual way to keep gRPC out of a program's subprocesses. It
reads a key, and then starts workers with `multiprocessing`. Each makes a client of its own and pays once. No call or feed
is open at the fork, and grpcio is 1.80 or later. There is no fault.

What must happen: each worker pays, or its client raises `Rejected` (docs/guide.md, Start).

What happens: every worker dies of SIGSEGV.

Cause: `IS_FORKABLE` in _forks.py goes only by grpcio's version, and takes it for granted that gRPC resets its state in the
child. A fix: refuse the child if the variable turns that off. With the value 1 the wait for open calls is of no use either:
each fork of a busy parent takes the whole second, and its child is refused.

CONTROL=1 leaves the variable unset.
"""

import os
import subprocess
import sys

from scene import CONTROL, Cluster, end

SERVICE = """
import contextlib, multiprocessing, os, sys
from tessera import Client, Rejected, Transaction

def work():
    with contextlib.suppress(Rejected):
        Client(sys.argv[1]).transact(Transaction().add("acct/shop", 1))

client = Client(sys.argv[1])
client.get("acct/shop")
for _ in range(5):
    (worker := multiprocessing.get_context("fork").Process(target=work)).start()
    worker.join(20)
    print(worker.exitcode, flush=True)
    worker.kill()
os._exit(0)
"""

environment = os.environ | {"GRPC_ENABLE_FORK_SUPPORT": "0"}
if CONTROL:
    del environment["GRPC_ENABLE_FORK_SUPPORT"]
words = [sys.executable, "-c", SERVICE, Cluster().addresses]
codes = subprocess.run(words, env=environment, stdout=subprocess.PIPE, text=True, timeout=150).stdout.split()
len(codes) == 5 or end(2, f"the service printed {codes}")
end(int(set(codes) != {"0"}), f"the workers' exit codes are {codes}")
