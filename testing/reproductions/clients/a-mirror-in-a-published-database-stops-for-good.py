#!/usr/bin/env python3
"""The mirror's PostgreSQL database feeds a warehouse by logical replication, with a publication FOR ALL TABLES, as
Debezium makes by default. The follower ends at its first write, and again at each restart.

Promise 115: mirror.py applies each transaction to PostgreSQL.

Cause: SCHEMA in clients/python/examples/mirror.py gives `tessera_versions` no primary key, and drops that of an older
table. An index on an expression cannot be a replica identity, and without one PostgreSQL refuses every update of a
published table. A fix: a stored column with the digest as the primary key, or REPLICA IDENTITY FULL.

It needs psycopg and PostgreSQL. CONTROL=1 makes no publication.
"""

import re
import subprocess
import sys

import psycopg

from scene import CONTROL, FOLDER, Cluster, end, eventually, postgres, repo, spawn

mirror = repo() / "clients/python/examples/mirror.py"
cluster = Cluster()
cluster.archive(), cluster.feed_server(7400), postgres()
database = psycopg.connect(autocommit=True)
(FOLDER / "rows").write_text(cluster.tessera("export", "--from", cluster.url, "--at", at := cluster.now()))
subprocess.run([sys.executable, mirror, "load", FOLDER / "rows", f"--at={at}"], check=True)
if not CONTROL:
    database.execute("CREATE PUBLICATION warehouse FOR ALL TABLES")
cluster.tessera("put", "acct/alice", "100")


def has_payment():
    return database.execute("SELECT 1 FROM tessera_rows WHERE key = 'acct/alice'").rowcount


follower = spawn(sys.executable, mirror, "follow", stderr=subprocess.PIPE, text=True)
eventually(lambda: has_payment() or follower.poll() is not None) or end(2, "the follower stands still")
if has_payment():
    end(0, "the mirror has the payment")
end(1, f"the follower has ended: {re.findall(r'^psycopg.*', follower.stderr.read(), re.M)}")
