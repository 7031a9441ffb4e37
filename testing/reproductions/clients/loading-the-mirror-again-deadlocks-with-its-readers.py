#!/usr/bin/env python3
"""After a gap, the operator stops the follower and loads a newer export, as the header of mirror.py says. Meanwhile a report reads
the view `tessera_rows` for three seconds at a time, and a dashboard looks a balance up now and then.

What must happen: the load waits for the readers at most, and then succeeds (promises 71 and 115).

What happens: PostgreSQL ends the load with "deadlock detected", each time.

Cause: `load` (clients/python/examples/mirror.py) runs all of SCHEMA again. Its ALTER TABLE locks the table, and CREATE OR REPLACE VIEW
then wants the view. A reader locks the view first, and then waits for the table. The first follower after an upgrade from 0.8.0
runs the same SCHEMA.

It needs psycopg and PostgreSQL. CONTROL=1 has no readers.
"""

import contextlib
import re
import subprocess
import sys
import time

import psycopg

from scene import CONTROL, FOLDER, Cluster, background, end, postgres, repo


def load():
    at = cluster.now()
    (FOLDER / "rows").write_text(cluster.tessera("export", "--from", cluster.url, "--at", at))
    command = [sys.executable, repo() / "clients/python/examples/mirror.py", "load", FOLDER / "rows"]
    return subprocess.run([*command, f"--at={at}"], capture_output=True, text=True, timeout=60)


def read(query):
    database = psycopg.connect(autocommit=True)
    while True:
        with contextlib.suppress(psycopg.Error):
            database.execute(query)
        time.sleep(0.1)


cluster = Cluster()
cluster.tessera("put", "acct/alice", "100")
cluster.archive(), postgres()
load().returncode == 0 or end(2, "the first load failed")
if not CONTROL:
    background(read, "SELECT count(*), pg_sleep(3) FROM tessera_rows")
    background(read, "SELECT value FROM tessera_rows WHERE key = 'acct/alice'")
failures = [re.findall(r"^psycopg.*", ended.stderr, re.M) for _ in range(4) if (ended := load()).returncode]
end(int(bool(failures)), f"{len(failures)} of 4 loads failed: {failures}")
