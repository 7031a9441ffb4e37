#!/usr/bin/env python3
"""A backup runs with no fault, and nobody prunes. `backup verify` reads the bucket over a link that carries several times the
writes. It fails: objects are "missing", and are to be put back from a copy, and it may list gaps. Nothing is lost. The nodes have
joined those small objects into larger ones, and deleted them, as they do all the time. The drill of docs/backup.md stops there.

`--tick 100ms` shortens the period from five minutes to 30 s. At any tick each node deletes once a period, or once for each 32 MiB
that it ships. It takes an archive that is young or just pruned, so that `verify` reaches the last periods before all that is over.

What must happen: `verify` lists the times that can be restored, and fails on a problem (docs/backup.md, Look after the archive).
Exit codes are true (docs/promises.md, promise 14).

Cause: `Archive::survey` (crates/archive/src/read/windows.rs) begins a period again at the first missing object, but only once.
The second pass takes as long, meets the next deletion, and reports it. A fix: pass over a missing object if a new listing lacks it
too and covers its slices, and read only what is new in that listing.

CONTROL=1 stops the backup before it verifies. In both, a last `verify` of the stopped archive shows that it is sound.
"""

import contextlib
import json
import os
import threading
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, run
from bucket import Bucket
from tessera import Client

URL, TICK_MS = "s3://backups/ledger", int(os.environ.get("TICK_MS", 100))
WRITTEN, VALUE, LINK = float(os.environ.get("WRITTEN", 8e6)), 20_000, float(os.environ.get("LINK", 25e6))
Bucket(f"{FOLDER}/s3", 1e9)
fleet = Fleet(5, flags=["--small"], archives="s3://backups")
must(fleet.run("init", "--ranges", 16))
must(fleet.run("backup", "start", "--to", URL, "--tick", f"{TICK_MS}ms"))
# The same objects, for the commands.
far = Bucket(f"{FOLDER}/s3", LINK)
client, is_over, began = Client(fleet.addr.split(",")), threading.Event(), time.time()


def write():
    for number in range(1_000_000):
        if is_over.wait(max(0, began + number * VALUE / WRITTEN - time.time())):
            return
        with contextlib.suppress(Exception):
            client.put(f"acct/{number * 37 % 100:02}500000", os.urandom(VALUE))


def verify():
    done = run("backup", "verify", "--from", URL, "--json", timeout=TICK_MS)
    if done.returncode is None or not done.stdout:
        end(2, f"`verify` ended with {done.returncode}: {done.stderr[-300:]}")
    problems = json.loads(done.stdout.splitlines()[0])["problems"]
    print(
        f"{time.time() - began:4.0f} s: verify ends with {done.returncode}, and {len(problems)} problems",
        *problems[:1],
        flush=True,
    )
    return problems


threading.Thread(target=write, daemon=True).start()
time.sleep(float(os.environ.get("WAIT", 0.5 * TICK_MS)))
if CONTROL:
    is_over.set(), must(fleet.run("backup", "stop"))
while not (problems := verify()) and time.time() - began < 1.3 * TICK_MS:
    pass
is_over.set(), must(fleet.run("backup", "stop")), time.sleep(2)
far.down.rate = 1e9
if verify():
    end(2, "the archive is really damaged")
end(1, f"`verify` found {len(problems)} problems in a sound archive") if problems else end(
    0, "`verify` passes"
)
