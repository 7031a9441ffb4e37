"""Keeps a PostgreSQL table in step with Tessera, and applies each transaction exactly once.

    pip install 'psycopg[binary]'
    export PGHOST=... PGDATABASE=... TESSERA_FEED=127.0.0.1:7400
    tessera export --from URL --out rows.jsonl
    python mirror.py load rows.jsonl --parts 2
    python mirror.py follow --part 0 & python mirror.py follow --part 1

A batch's rows and its cursor are one PostgreSQL transaction, so a follower can be killed at any moment, or run twice.
With one part, the view `tessera_rows` is always a state that Tessera's transactions left. With several, it is once they have caught up.
A row with a lifetime stays here after it has gone from Tessera.
To begin again from a newer export, stop the followers and load it.
"""

import argparse
import json
import os
import re
import sys
from base64 import b64decode
from collections.abc import Iterable, Iterator
from hashlib import sha256
from pathlib import Path

from psycopg import Connection, Error, connect
from psycopg.errors import ProgramLimitExceeded

from tessera import Feed, FeedBatch, NotApplied

SCHEMA = """
-- A deleted key stays without a value, or another part's older write would bring it back.
CREATE TABLE tessera_versions (key bytea NOT NULL, value bytea, version bytea NOT NULL);
CREATE VIEW tessera_rows AS SELECT * FROM tessera_versions WHERE value IS NOT NULL;
CREATE TABLE IF NOT EXISTS tessera_parts (
    part int PRIMARY KEY,
    parts int NOT NULL,
    resolved bigint NOT NULL,
    cursor text NOT NULL DEFAULT '',
    transactions bigint NOT NULL DEFAULT 0
)
"""
# A B-tree cannot hold Tessera's longest keys. A table that has one as its primary key keeps it until such a key comes,
# since other tables and publications may depend on it.
ALLOW_LONG_KEYS = """
-- Without a primary key or such an identity, a published table takes no updates.
ALTER TABLE tessera_versions DROP CONSTRAINT IF EXISTS tessera_versions_pkey, REPLICA IDENTITY FULL;
CREATE UNIQUE INDEX IF NOT EXISTS tessera_digests ON tessera_versions (sha256(key));
CREATE INDEX IF NOT EXISTS tessera_keys ON tessera_versions USING hash (key);
-- This fails, and so undoes the rest, if a publication cannot do with that identity.
DELETE FROM tessera_versions WHERE false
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


def exists(database: Connection, name: str) -> bool:
    return bool(database.execute("SELECT 1 WHERE to_regclass(%s) IS NOT NULL", (name,)).rowcount)


class Export:
    """Its rows, which end in an exit unless the lines are whole exports of one time, or rows alone at a given time."""

    def __init__(self, lines: Iterable[str], at: int | None) -> None:
        self.lines, self.times = lines, set() if at is None else {at}

    def __iter__(self) -> Iterator[tuple[bytes, bytes, bytes]]:
        headers = trailers = rows = promised_rows = unexplained_hash = 0
        for line in map(json.loads, filter(str.strip, self.lines)):
            if "key" in line:
                key, value = b64decode(line["key"]), b64decode(line["value"])
                version = bytes.fromhex(line["version"])
                digest = sha256(len(key).to_bytes(4, "big") + key + version + value).digest()
                rows, unexplained_hash = rows + 1, unexplained_hash + int.from_bytes(digest[:16], "big")
                if expires := line.get("expires_unix_ms"):
                    digest = sha256(len(key).to_bytes(4, "big") + key + expires.to_bytes(8, "big")).digest()
                    unexplained_hash += int.from_bytes(digest[:16], "big")
                yield key, value, version
            elif header := line.get("export"):
                headers += 1
                self.times.add(int(header["at"]))
            elif trailer := line.get("export_end"):
                trailers, promised_rows = trailers + 1, promised_rows + trailer["rows"]
                unexplained_hash -= int(trailer["hash"], 16)
            elif "outcome" not in line:
                sys.exit(f"this is no line of an export: {line}")
        if headers != trailers or not (headers or rows):
            sys.exit("the export has failed, or was cut short")
        if headers and (rows != promised_rows or unexplained_hash % 2**128):
            sys.exit(f"the {rows} rows are not the {promised_rows} that were exported")
        if len(self.times) != 1:
            sys.exit(f"the headers and --at must name one time, but name {sorted(self.times) or 'none'}")


def load(database: Connection, path: Path, at: int | None, parts: int) -> None:
    with database.transaction(), path.open(encoding="utf-8-sig") as lines:
        if not exists(database, "tessera_versions"):
            database.execute(f"{SCHEMA}; {ALLOW_LONG_KEYS}")
        database.execute("DELETE FROM tessera_parts; DELETE FROM tessera_versions")
        export = Export(lines, at)
        with database.cursor().copy("COPY tessera_versions FROM STDIN") as copy:
            for row in export:
                copy.write_row(row)
        for part in range(parts):
            database.execute("INSERT INTO tessera_parts VALUES (%s, %s, %s)", (part, parts, *export.times))


def apply(database: Connection, part: int, cursor: str, batch: FeedBatch) -> bool:
    """Does nothing and returns false if another follower has moved the cursor, such as one that was killed as it committed."""
    rows = {key: (key, value, it.version) for it in batch.transactions for key, value in it.writes.items()}
    with database.transaction():
        if not database.execute(
            ADVANCE, (batch.cursor, batch.resolved, len(batch.transactions), part, cursor)
        ).rowcount:
            return False
        if rows:
            unique = "sha256(key)" if exists(database, "tessera_digests") else "key"
            database.execute(
                WRITE.format(unique), [list(column) for column in zip(*rows.values(), strict=True)]
            )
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


def convert(database: Connection) -> None:
    try:
        with database.transaction():
            # No follower is then between its choice of an index and its write.
            database.execute(f"LOCK tessera_parts IN EXCLUSIVE MODE; {ALLOW_LONG_KEYS}")
    except Error as error:
        sys.exit(
            f"a key is too long for the primary key of tessera_versions, which cannot be dropped: {error}\n"
            "Remove what depends on it, and run this once as the table's owner."
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    loading, following = commands.add_parser("load"), commands.add_parser("follow")
    loading.add_argument("export", type=Path)
    loading.add_argument("--at", type=int, help="the time of rows without a header, in nanoseconds")
    loading.add_argument("--parts", type=int, default=1, help="how many followers will share the work")
    following.add_argument("--part", type=int, default=0)
    following.add_argument(
        "--prefix", action="append", type=unescape, default=[], help="as the export had it"
    )
    options = parser.parse_args()
    has_converted = False
    with connect(autocommit=True, client_encoding="utf8") as database:
        while True:
            try:
                if options.command == "load":
                    return load(database, options.export, options.at, options.parts)
                follow(database, options.part, options.prefix)
            except ProgramLimitExceeded as error:
                if has_converted:
                    raise
                has_converted = True
                convert(database)
                # A pipe cannot be read again.
                if options.command == "load" and not options.export.is_file():
                    sys.exit(f"the table had to be converted ({error}); load the export again")
            except NotApplied as error:
                print("waiting for a server:", error.cause, file=sys.stderr)


if __name__ == "__main__":
    main()
