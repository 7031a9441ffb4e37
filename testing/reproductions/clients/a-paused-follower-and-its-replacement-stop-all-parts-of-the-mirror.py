#!/usr/bin/env python3
"""A mirror has two parts, and its transactions share no key. The machine of part 0's follower freezes in the middle of a batch, and
a replacement is started, as "a follower can be killed at any moment, or run twice".

What must happen: part 1 goes on (promise 115), as it does with the mirror.py of 0.8.0.

What happens: part 1 stands still too, for as long as PostgreSQL keeps the frozen session.

Cause: `main` (clients/python/examples/mirror.py) takes `LOCK tessera_parts IN EXCLUSIVE MODE` at every start, even if there is nothing to
convert. That waits for the frozen transaction, and the other parts' updates line up behind it.

It needs psycopg and PostgreSQL. CONTROL=1 starts no replacement. MIRROR names another mirror.py.
"""

import itertools
import os
import signal
import subprocess
import sys
import time

import psycopg

from scene import CONTROL, FOLDER, Cluster, background, end, eventually, postgres, repo, spawn
from tessera import Client


def write():
    client = Client(cluster.addresses)
    for number in itertools.count():
        client.put(f"row/{number}", "1")
        time.sleep(0.002)


def freezes_in_a_batch(follower):
    query = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'part0' AND backend_xid IS NOT NULL"
    if not any(database.execute(query).rowcount for _ in range(5000)):
        return False
    follower.send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    return database.execute(query).rowcount or follower.send_signal(signal.SIGCONT)


def follow(part):
    return spawn(*mirror, "follow", "--part", part, env=os.environ | {"PGAPPNAME": f"part{part}"})


def resolved():
    return database.execute("SELECT resolved FROM tessera_parts WHERE part = 1").fetchone()[0]


mirror = [sys.executable, os.environ.get("MIRROR", repo() / "clients/python/examples/mirror.py")]
cluster = Cluster()
cluster.tessera("put", "row", "1")
cluster.archive(), cluster.feed_server(7400), postgres()
database = psycopg.connect(autocommit=True)
(FOLDER / "rows").write_text(cluster.tessera("export", "--from", cluster.url, "--at", at := cluster.now()))
subprocess.run([*mirror, "load", FOLDER / "rows", f"--at={at}", "--parts=2"], check=True)
first, _ = follow(0), follow(1)
background(write)
eventually(lambda: resolved() > at + 2e9) or end(2, "part 1 does not follow")
eventually(lambda: freezes_in_a_batch(first)) or end(2, "the follower was never caught in a batch")
if not CONTROL:
    follow(0)
time.sleep(4)
now = cluster.now()
end(0, "part 1 goes on") if eventually(lambda: resolved() >= now, 15) else end(1, "part 1 stands still")
