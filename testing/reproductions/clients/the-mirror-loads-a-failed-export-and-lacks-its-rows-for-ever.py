#!/usr/bin/env python3
"""An operator sets the PostgreSQL mirror up with the three commands at the top of mirror.py, and gives the present as TIME. The
archive is a tick behind, so the export fails and leaves an empty file.

What must happen: the mirror refuses that file, as `import` now does. "What a failed export leaves is empty or ends within a
line" (docs/backup.md), and the view `tessera_rows` "is always a state that Tessera's transactions left" (mirror.py).

What happens: `load` exits with 0, and the follower keeps up without a word. The mirror lacks every row that is not written again.

The cause: `load` (clients/python/examples/mirror.py) takes a file without rows for the export of an empty cluster.

CONTROL=1 lets the archive reach that time before the export.
"""

import subprocess
import sys
import time

import psycopg

from scene import CONTROL, FOLDER, Cluster, end, eventually, postgres, repo, spawn

mirror, rows = [sys.executable, repo() / "clients/python/examples/mirror.py"], FOLDER / "rows.jsonl"
postgres()
cluster = Cluster()
cluster.tessera("txn", "put acct/alice 100", "put acct/bob 100")
cluster.archive()
cluster.feed_server(7400)

at = time.time_ns() + 10**9
if CONTROL:
    eventually(lambda: cluster.now() > at)
with rows.open("w") as file:
    exported = cluster.run("export", "--from", cluster.url, "--at", at, stdout=file)
if (exported.returncode == 0) != CONTROL:
    end(2, f"the export ended with {exported.returncode}")
if subprocess.run([*mirror, "load", rows, "--at", str(at)]).returncode:
    end(2 if CONTROL else 0, "the file was refused")
spawn(*mirror, "follow")
cluster.tessera("txn", "add acct/alice -10", "add acct/carol 10")
last = max(cluster.now(), at + 1)
with psycopg.connect(autocommit=True) as database:
    if not eventually(lambda: database.execute("SELECT resolved FROM tessera_parts").fetchone()[0] >= last):
        end(2, "the mirror did not catch up")
    total = sum(int(value) for (value,) in database.execute("SELECT value FROM tessera_rows"))
end(int(total != 200), f"the mirror has caught up, and its balances add up to {total} of 200")
