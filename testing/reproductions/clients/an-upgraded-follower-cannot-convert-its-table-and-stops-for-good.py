#!/usr/bin/env python3
"""A mirror was loaded by release 0.8.0, and its database has since been put to ordinary use. The operator restarts the follower on
the new mirror.py, as CHANGELOG.md says.

    STORY=role      the follower logs in as a role that may read and write the tables, but does not own them (the default)
    STORY=columns   a publication sends the columns `key` and `value` to a warehouse
    STORY=foreign   an application's table has a foreign key to the mirror's keys

What must happen: the follower goes on (promise 115), as that of 0.8.0 does in all three.

What happens: it ends with an error of PostgreSQL at every start. With the publication the table has been converted by then, so
the old follower does not work any more either.

Cause: `main` (clients/python/examples/mirror.py) runs SCHEMA in each follower that finds the old table, and has no way to follow
without that. SCHEMA needs the owner, and drops the primary key. Its REPLICA IDENTITY FULL makes PostgreSQL refuse every
update of a table that is published with a list of columns.

It needs psycopg and PostgreSQL. CONTROL=1 leaves the database as it was loaded. MIRROR names another mirror.py to follow with.
"""

import os
import re
import subprocess
import sys

import psycopg

from scene import CONTROL, Cluster, end, eventually, postgres, repo, spawn

OLD_SCHEMA = """
CREATE TABLE tessera_versions (key bytea PRIMARY KEY, value bytea, version bytea NOT NULL);
CREATE VIEW tessera_rows AS SELECT * FROM tessera_versions WHERE value IS NOT NULL;
CREATE TABLE tessera_parts (
    part int PRIMARY KEY, parts int NOT NULL, resolved bigint NOT NULL,
    cursor text NOT NULL DEFAULT '', transactions bigint NOT NULL DEFAULT 0
)"""
USES = {
    "role": "CREATE ROLE follower LOGIN; GRANT ALL ON ALL TABLES IN SCHEMA public TO follower",
    "columns": "CREATE PUBLICATION warehouse FOR TABLE tessera_versions (key, value)",
    "foreign": "CREATE TABLE customers (name text, account bytea REFERENCES tessera_versions)",
}
STORY = None if CONTROL else os.environ.get("STORY", "role")


def has_payment():
    return database.execute("SELECT 1 FROM tessera_versions WHERE key = 'acct/alice'").rowcount


cluster = Cluster()
cluster.archive(), cluster.feed_server(7400), postgres()
database = psycopg.connect(autocommit=True)
database.execute(OLD_SCHEMA)
database.execute("INSERT INTO tessera_parts VALUES (0, 1, %s)", (cluster.now(),))
if STORY:
    database.execute(USES[STORY])
if STORY == "role":
    os.environ["PGUSER"] = "follower"
cluster.tessera("put", "acct/alice", "100")
mirror = os.environ.get("MIRROR", repo() / "clients/python/examples/mirror.py")
follower = spawn(sys.executable, mirror, "follow", stderr=subprocess.PIPE, text=True)
eventually(lambda: follower.poll() is not None or has_payment()) or end(2, "the follower stands still")
if has_payment():
    end(0, "the mirror has the payment")
end(1, f"the follower has ended: {re.findall(r'^(?:psycopg|DETAIL).*', follower.stderr.read(), re.M)}")
