#!/usr/bin/env python3
"""For seven seconds the bucket takes requests and never answers them, as when its gateway fails over. It then answers all new
ones. One replica is moved. Every node is up and can reach the bucket, and nothing is lost.

What must happen: the writes are shipped when the archive is back, moves leave no gap, and the feed gives every transaction
(docs/promises.md, promise 13). The feed of release 0.8.0 waits, and does so.

What happens: the feed ends, says that the archive lacks writes, and advises an export or `--acknowledge`. A consumer that takes
that advice skips confirmed payments. They reach the archive some seconds later.

The cause: a node's upload and its note (crates/node/src/shipping/owed.rs) both wait 30 seconds for their answers. The feed
(crates/archive/src/read/stall.rs) gives up ten seconds after the new replica has shipped later times.

CONTROL=1 leaves the move out.
"""

import os
import re
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, run
from bucket import Bucket, Handler
from tessera import Client, Transaction

URL, PAYMENTS, silent_until = "s3://backups/ledger", 50, 0


class Gateway(Handler):
    def serve(self):
        return time.sleep(600) if time.time() < silent_until else super().serve()

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve


os.makedirs(f"{FOLDER}/s3/backups")
Bucket(f"{FOLDER}/s3", 1e9).RequestHandlerClass = Gateway
fleet = Fleet(4, flags=["--small"], archives=URL)
must(fleet.run("init", "--ranges", 1))
must(fleet.run("settings", "--autopilot", "paused"))
must(fleet.run("backup", "start", "--to", URL))
since = fleet.now()

silent_until = time.time() + 7
with Client(fleet.addr.split(",")) as client:
    for _ in range(PAYMENTS):
        client.transact(Transaction().add("acct/shop", 1))
time.sleep(max(0, silent_until - time.time()))
if not CONTROL:
    only = fleet.ranges()[0]
    (spare,) = set(fleet.ports) - set(only["replicas"])
    must(fleet.run("range", "move", only["id"], "--from", only["replicas"][0], "--to", spare))
until = time.time_ns()


def follow(*flags):
    done = run("feed", "--from", URL, "--since", since, "--until", until, *flags, timeout=90)
    print(f"the feed ends with {done.returncode}:", done.stderr.strip()[-400:])
    return done, done.stdout.count('"committed"')


first, fed = follow()
if first.returncode == 0:
    end(int(fed != PAYMENTS), f"the feed has {fed} of {PAYMENTS} payments")
if not (mark := re.search(r"--acknowledge (\d+)", first.stderr)):
    end(2, "the feed has failed in another way")
_, fed = follow("--acknowledge", mark[1])
time.sleep(max(0, silent_until + 32 - time.time()))
print("backup verify:", must(run("backup", "verify", "--from", URL)))
end(1, f"the feed ended at no gap; by its advice it gave {fed} payments, and the archive has {follow()[1]}")
