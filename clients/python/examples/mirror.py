"""Keeps a PostgreSQL table in step with Tessera, and applies each transaction exactly once.

    pip install 'psycopg[binary]'
    export PGHOST=... PGDATABASE=... TESSERA_FEED=127.0.0.1:7400
    tessera export --from URL --at TIME > rows.jsonl
    python mirror.py load rows.jsonl --at TIME --parts 2
    python mirror.py follow --part 0 & python mirror.py follow --part 1

A batch's rows and its cursor are one PostgreSQL transaction, so a follower can be killed at any moment, or run twice.
With one part, the view `tessera_rows` is always a state that Tessera's transactions left. With several, it is once they have caught up.
To begin again from a newer export, stop the followers and load it.
"""

import argparse
import json
import os
import re
import sys
from base64 import b64decode
from itertools import groupby
from pathlib import Path

from psycopg import Connection, connect, errors

from tessera import Feed, FeedBatch, NotApplied

SCHEMA = """
-- A deleted key stays without a value, or another part's older write would bring it back.
CREATE TABLE IF NOT EXISTS tessera_versions (key bytea PRIMARY KEY, value bytea, version bytea NOT NULL);
-- Replacing the view would lock its readers out for a whole load.
DO $$ BEGIN IF to_regclass('tessera_rows') IS NULL THEN
    CREATE VIEW tessera_rows AS SELECT * FROM tessera_versions WHERE value IS NOT NULL;
END IF; END $$;
CREATE TABLE IF NOT EXISTS tessera_parts (
    part int PRIMARY KEY,
    parts int NOT NULL,
    resolved bigint NOT NULL,
    cursor text NOT NULL DEFAULT '',
    transactions bigint NOT NULL DEFAULT 0
)
"""
# A B-tree cannot hold Tessera's longest keys. The first such key takes the table's owner, and costs its primary key.
LONG_KEY_BYTES = 2600
WIDEN = """
ALTER TABLE tessera_versions DROP CONSTRAINT tessera_versions_pkey;
-- Without a primary key or such an identity, a published table takes no updates.
ALTER TABLE tessera_versions REPLICA IDENTITY FULL;
CREATE UNIQUE INDEX tessera_digests ON tessera_versions (sha256(key));
CREATE INDEX tessera_keys ON tessera_versions USING hash (key)
"""
ADVANCE = """
UPDATE tessera_parts SET cursor = %s, resolved = greatest(resolved, %s), transactions = transactions + %s
WHERE part = %s AND cursor = %s
"""
# All parts lock keys in the same order, so they cannot deadlock.
WRITE = """
INSERT INTO tessera_versions AS kept SELECT * FROM unnest(%b::bytea[], %b::bytea[], %b::bytea[]) ORDER BY 1
ON CONFLICT ({}) DO UPDATE SET value = excluded.value, version = excluded.version WHERE kept.version < excluded.version
"""


def unescape(text: str) -> bytes:
    """Reads a key as the `tessera` command does."""

    def byte(escape: re.Match[bytes]) -> bytes:
        if not escape[1]:
            raise argparse.ArgumentTypeError(r"write a byte as \xNN, and a backslash as \\")
        return bytes.fromhex(escape[2].decode()) if escape[2] else escape[1]

    return re.sub(rb"\\(\\|x([0-9a-fA-F]{2}))?", byte, os.fsencode(text))


def is_wide(database: Connection) -> bool:
    return database.execute("SELECT WHERE to_regclass('tessera_digests') IS NOT NULL").rowcount == 1


def widen(database: Connection) -> None:
    with database.transaction():
        database.execute("LOCK tessera_parts IN EXCLUSIVE MODE")
        if not is_wide(database):
            database.execute(WIDEN)


def load(database: Connection, export: Path, at: int, parts: int, allow_empty: bool = False) -> None:
    with database.transaction(), export.open() as lines:
        database.execute(SCHEMA)
        database.execute("DELETE FROM tessera_parts; DELETE FROM tessera_versions")
        rows = (
            (b64decode(row["key"]), b64decode(row["value"]), bytes.fromhex(row["version"]))
            for row in map(json.loads, lines)
        )
        for are_long, run in groupby(rows, lambda row: len(row[0]) > LONG_KEY_BYTES):
            if are_long:
                widen(database)
            with database.cursor().copy("COPY tessera_versions FROM STDIN") as copy:
                for row in run:
                    copy.write_row(row)
        if not allow_empty and not database.execute("SELECT 1 FROM tessera_versions LIMIT 1").rowcount:
            sys.exit(f"{export} has no rows, as after a failed export; if it succeeded, give --allow-empty")
        for part in range(parts):
            database.execute("INSERT INTO tessera_parts VALUES (%s, %s, %s)", (part, parts, at))


def apply(database: Connection, part: int, cursor: str, batch: FeedBatch) -> bool:
    """Does nothing and returns false if another follower has moved the cursor, such as one that was killed as it committed."""
    rows = {key: (key, value, it.version) for it in batch.transactions for key, value in it.writes.items()}
    with database.transaction():
        if not database.execute(
            ADVANCE, (batch.cursor, batch.resolved, len(batch.transactions), part, cursor)
        ).rowcount:
            return False
        if rows:
            write = WRITE.format("sha256(key)" if is_wide(database) else "key")
            database.execute(write, [list(column) for column in zip(*rows.values(), strict=True)])
    return True


def follow(database: Connection, part: int, prefixes: list[bytes]) -> None:
    """Returns when the stored cursor must be read again."""
    stored = database.execute(
        "SELECT parts, resolved, cursor FROM tessera_parts WHERE part = %s", (part,)
    ).fetchone()
    parts, since, cursor = stored or sys.exit(f"there is no part {part}")
    servers, certs = os.environ.get("TESSERA_FEED", "127.0.0.1:7400"), os.environ.get("TESSERA_CERTS")
    for batch in Feed(
        servers, after=cursor, since=since, prefixes=prefixes, part=part, parts=parts, certs=certs
    ):
        if batch.obstacle:
            print("waiting, since", batch.obstacle, file=sys.stderr)
        if batch.cursor != cursor and not apply(database, part, cursor, batch):
            return
        cursor = batch.cursor


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    loading, following = commands.add_parser("load"), commands.add_parser("follow")
    loading.add_argument("export", type=Path)
    loading.add_argument("--at", type=int, required=True, help="the export's time, in nanoseconds")
    loading.add_argument("--parts", type=int, default=1, help="how many followers will share the work")
    loading.add_argument(
        "--allow-empty", action="store_true", help="the export succeeded, even if it has no rows"
    )
    following.add_argument("--part", type=int, default=0)
    following.add_argument(
        "--prefix", action="append", type=unescape, default=[], help="as the export had it"
    )
    options = parser.parse_args()
    with connect(autocommit=True, client_encoding="utf8") as database:
        if options.command == "load":
            return load(database, options.export, options.at, options.parts, options.allow_empty)
        while True:
            was_wide = is_wide(database)
            try:
                follow(database, options.part, options.prefix)
            except errors.ProgramLimitExceeded:
                if was_wide:
                    raise
                widen(database)
            except NotApplied as error:
                print("waiting for a server:", error.cause, file=sys.stderr)


if __name__ == "__main__":
    main()
