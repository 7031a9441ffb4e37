#!/usr/bin/env python3
"""An application writes one key of 2,700 bytes that do not compress, and deletes it again. Payments go on.

What must happen: mirror.py applies each transaction, and its header allows "keys of up to 2,700 bytes". This script
takes the length from that header.

What happens: the follower ends with ProgramLimitExceeded, and again at each restart, since its cursor cannot pass that
transaction. No later payment reaches PostgreSQL.

Cause: an entry of the index on `key` in clients/python/examples/mirror.py may have 2,704 bytes, of which 12 are headers.
So the limit is 2,692, while Tessera takes keys of 4,096. A unique index on `sha256(key)` would take them all.

It needs psycopg and PostgreSQL. CONTROL=1 uses a key of 2,692 bytes.
"""

import random
import re
import subprocess
import sys

import psycopg

from scene import CONTROL, FOLDER, Cluster, end, eventually, postgres, repo, spawn
from tessera import Client

mirror = repo() / "clients/python/examples/mirror.py"
stated = re.search(r"keys of up to ([\d,]+) bytes", mirror.read_text())
length = 2692 if CONTROL else int(stated[1].replace(",", "")) if stated else 4096
cluster = Cluster()
cluster.archive(), cluster.feed_server(7400), postgres()
client, database, key = (
    Client(cluster.addresses),
    psycopg.connect(autocommit=True),
    b"k" + random.randbytes(length - 1),
)
(FOLDER / "rows").write_text(cluster.tessera("export", "--from", cluster.url, "--at", at := cluster.now()))
subprocess.run([sys.executable, mirror, "load", FOLDER / "rows", f"--at={at}"], check=True)
client.put(key, "1"), client.delete(key), client.put("acct/alice", "100")


def has_payment():
    return database.execute("SELECT 1 FROM tessera_rows WHERE key = 'acct/alice'").rowcount


for _ in range(3):
    follower = spawn(sys.executable, mirror, "follow", stderr=subprocess.PIPE, text=True)
    eventually(lambda follower=follower: has_payment() or follower.poll() is not None) or end(
        2, "the follower stands still"
    )
    if has_payment():
        end(0, f"the mirror went past a key of {length} bytes")
    print(*re.findall(r"^psycopg.*", follower.stderr.read(), re.M))
end(1, f"a key of {length} bytes ended the follower at each of three starts")
