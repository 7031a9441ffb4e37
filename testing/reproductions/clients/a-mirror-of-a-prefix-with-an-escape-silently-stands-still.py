#!/usr/bin/env python3
r"""An application parts its keys with a zero byte. An operator exports them with `--prefix 'acct\x00'`, loads that, and
gives `mirror.py follow` the same words, since its help says "as the export had it".

What must happen: the mirror applies each transaction exactly once (its header), or refuses the prefix.

What happens: it applies none, and says nothing. Its resolved time keeps up, so it looks current while its balances are
those of the export. Its cursor has then passed those transactions for good.

Cause: `tessera export` reads `\xNN` and `\\` in a prefix, and `main` in clients/python/examples/mirror.py takes the
characters as they stand.

It needs psycopg and PostgreSQL. CONTROL=1 parts the keys with a slash.
"""

import subprocess
import sys

import psycopg

from scene import CONTROL, FOLDER, Cluster, end, eventually, postgres, repo, spawn
from tessera import Client

mirror = [sys.executable, repo() / "clients/python/examples/mirror.py"]
prefix, key = ("acct/", "acct/alice") if CONTROL else (r"acct\x00", "acct\0alice")
cluster = Cluster()
cluster.archive(), cluster.feed_server(7400), postgres()
client, database = Client(cluster.addresses), psycopg.connect(autocommit=True)
client.put(key, "100")
(FOLDER / "rows").write_text(
    cluster.tessera("export", "--from", cluster.url, "--at", at := cluster.now(), "--prefix", prefix)
)
subprocess.run([*mirror, "load", FOLDER / "rows", f"--at={at}"], check=True)
follower = spawn(*mirror, "follow", "--prefix", prefix)
client.put(key, "40")
now = cluster.now()
if not eventually(lambda: database.execute("SELECT resolved FROM tessera_parts").fetchone()[0] >= now, 30):
    end(0, "the prefix was refused") if follower.poll() == 2 else end(2, "the follower did not catch up")
values = [value for (value,) in database.execute("SELECT value FROM tessera_rows")]
end(int(values != [b"40"]), f"the mirror has caught up and holds {values}, and Tessera holds [b'40']")
