"""The example that keeps PostgreSQL in step, against a real PostgreSQL."""

import json
import os
import random
import subprocess
import sys
import time
from base64 import b64decode
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import psycopg
import pytest

from cluster import ROOT, Cluster, eventually, run
from feeds import Archived, load
from postgres import postgres
from tessera import Client

MIRROR = [sys.executable, str(ROOT / "clients/python/examples/mirror.py")]
CONNECTED = "SELECT 1 FROM pg_stat_activity WHERE application_name = %s"
PARTS, KILLS = 3, 100


def test_across_100_kills_the_feed_brings_the_first_export_to_the_last(
    three: Cluster, stack: ExitStack, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    archived = Archived(three, stack)
    for name, value in stack.enter_context(postgres(archived.spare_port)).items():
        monkeypatch.setenv(name, value)
    database = stack.enter_context(psycopg.connect(autocommit=True))

    def state(part: int) -> Any:
        return database.execute(
            "SELECT transactions, resolved FROM tessera_parts WHERE part = %s", (part,)
        ).fetchone()

    def follow(part: int, name: str = "last") -> subprocess.Popen[bytes]:
        follower = subprocess.Popen(
            [*MIRROR, "follow", f"--part={part}"],
            env=os.environ | {"TESSERA_FEED": archived.addresses, "PGAPPNAME": name},
        )
        stack.callback(follower.wait)
        stack.callback(follower.kill)
        return follower

    def kill_at_work(turn: int) -> None:
        # The fourth follower shares its part with another, and so races it.
        part = turn % PARTS
        follower = follow(part, name := str(turn))
        eventually(lambda: database.execute(CONNECTED, (name,)).rowcount or follower.poll() is not None)
        before, _ = state(part)
        if turn % 25 == 10:
            archived.restart(0)
        if turn == KILLS // 2:
            three.kill("n3")
        eventually(lambda: state(part)[0] > before or follower.poll() is not None)
        time.sleep(random.uniform(0, 0.1))
        assert follower.poll() is None
        follower.kill()

    with load(three) as receipts, ThreadPoolExecutor(PARTS + 1) as threads:
        eventually(lambda: len(receipts) > 100)
        (tmp_path / "rows").write_text(archived.export(first := archived.now()))
        run(*MIRROR, "load", tmp_path / "rows", f"--parts={PARTS}")
        list(threads.map(kill_at_work, range(KILLS)))
    last = archived.now()
    for part in range(PARTS):
        follow(part)
    eventually(lambda: all(state(part)[1] >= last for part in range(PARTS)))

    exported = map(json.loads, archived.export(last).splitlines())
    rows = [
        (b64decode(row["key"]), b64decode(row["value"]), bytes.fromhex(row["version"]))
        for row in exported
        if "key" in row
    ]
    assert database.execute("SELECT * FROM tessera_rows ORDER BY key").fetchall() == rows
    assert sum(state(part)[0] for part in range(PARTS)) == len(archived.transactions(first, last)) > KILLS


def follow_until_now(database: psycopg.Connection, archived: Archived, stack: ExitStack, *flags: str) -> None:
    last, follower = archived.now(), subprocess.Popen([*MIRROR, "follow", *flags])
    stack.callback(follower.wait)
    stack.callback(follower.kill)
    caught_up = "SELECT 1 FROM tessera_parts WHERE resolved >= %s"
    eventually(lambda: database.execute(caught_up, (last,)).rowcount or follower.poll() is not None)


def test_escapes_long_keys_and_a_second_load_in_a_database_without_an_encoding(
    three: Cluster, client: Client, stack: ExitStack, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    archived, prefix = Archived(three, stack), r"a\\\x00"
    for name, value in stack.enter_context(postgres(archived.spare_port)).items():
        monkeypatch.setenv(name, value)
    with psycopg.connect(autocommit=True) as database:
        database.execute("CREATE DATABASE bare ENCODING 'SQL_ASCII' LOCALE 'C' TEMPLATE template0")
    monkeypatch.setenv("PGDATABASE", "bare")
    monkeypatch.setenv("TESSERA_FEED", archived.addresses)
    database = stack.enter_context(psycopg.connect(autocommit=True))
    gone, exported, followed = sorted(b"a\\\0" + random.randbytes(4093) for _ in range(3))
    for key in gone, exported:
        client.delete(gone)
        client.put(key, "1")
        (tmp_path / "rows").write_text(archived.export(at := archived.now()))
        run(*MIRROR, "load", tmp_path / "rows", f"--at={at}")
    client.put(followed, "1")
    follow_until_now(database, archived, stack, "--prefix", prefix)
    assert database.execute("SELECT key FROM tessera_rows ORDER BY 1").fetchall() == [
        (exported,),
        (followed,),
    ]


def test_a_table_with_a_primary_key_is_converted(
    three: Cluster, client: Client, stack: ExitStack, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    archived = Archived(three, stack)
    for name, value in stack.enter_context(postgres(archived.spare_port)).items():
        monkeypatch.setenv(name, value)
    monkeypatch.setenv("TESSERA_FEED", archived.addresses)
    database = stack.enter_context(psycopg.connect(autocommit=True))
    client.put("a", "1")
    (tmp_path / "rows").write_text(archived.export(at := archived.now()))
    run(*MIRROR, "load", tmp_path / "rows", f"--at={at}")
    database.execute(
        "DROP INDEX tessera_digests, tessera_keys; ALTER TABLE tessera_versions ADD PRIMARY KEY (key)"
    )
    database.execute("CREATE PUBLICATION warehouse FOR ALL TABLES")
    client.put(long := b"b" + random.randbytes(4095), "1")
    follow_until_now(database, archived, stack)
    assert database.execute("SELECT key FROM tessera_rows ORDER BY 1").fetchall() == [(b"a",), (long,)]


def test_neither_a_follower_nor_a_second_load_alters_a_table_that_is_in_use(
    three: Cluster, client: Client, stack: ExitStack, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    archived = Archived(three, stack)
    for name, value in stack.enter_context(postgres(archived.spare_port)).items():
        monkeypatch.setenv(name, value)
    monkeypatch.setenv("TESSERA_FEED", archived.addresses)
    database = stack.enter_context(psycopg.connect(autocommit=True))
    client.put("a", "1")
    (tmp_path / "rows").write_text(archived.export(at := archived.now()))
    run(*MIRROR, "load", tmp_path / "rows", f"--at={at}")
    with database.transaction():
        database.execute("SELECT * FROM tessera_rows")
        monkeypatch.setenv("PGOPTIONS", "-c lock_timeout=5s")
        run(*MIRROR, "load", tmp_path / "rows", f"--at={at}")
    database.execute("""
        DROP INDEX tessera_digests, tessera_keys;
        ALTER TABLE tessera_versions ADD PRIMARY KEY (key), REPLICA IDENTITY DEFAULT;
        CREATE PUBLICATION warehouse FOR TABLE tessera_versions (key, value);
        CREATE TABLE customers (account bytea REFERENCES tessera_versions);
        CREATE ROLE follower LOGIN; GRANT ALL ON ALL TABLES IN SCHEMA public TO follower""")
    monkeypatch.setenv("PGUSER", "follower")
    client.put("a", "2")
    with psycopg.connect() as paused_follower:
        paused_follower.execute("LOCK tessera_parts IN ROW EXCLUSIVE MODE")
        follow_until_now(database, archived, stack)
    assert database.execute("SELECT key, value FROM tessera_rows").fetchall() == [(b"a", b"2")]


def test_what_a_failed_export_leaves_is_not_loaded(
    three: Cluster, client: Client, stack: ExitStack, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    archived, rows = Archived(three, stack), tmp_path / "rows"
    for name, value in stack.enter_context(postgres(archived.spare_port)).items():
        monkeypatch.setenv(name, value)
    database = stack.enter_context(psycopg.connect(autocommit=True))
    empty = archived.export(archived.now())
    client.put("a", "1")
    client.put("b", "2")
    header, a, b, trailer = archived.export(at := archived.now()).splitlines()

    def load(*lines: str, flags: tuple[str, ...] = ()) -> tuple[int, list[Any]]:
        rows.write_text("\n".join(lines))
        code = subprocess.run([*MIRROR, "load", str(rows), *flags]).returncode
        return code, database.execute(
            "SELECT key, resolved FROM tessera_rows, tessera_parts ORDER BY 1"
        ).fetchall()

    loaded = [(b"a", at), (b"b", at)]
    assert load(header, trailer, b, a) == (0, loaded)
    changed = json.dumps(json.loads(b) | {"value": "Mw=="})
    for left in [], [header], [header, a], [header, a, b[:-1]], [header, a, b], [header, a, changed, trailer]:
        for flags in (), (f"--at={at}",):
            assert load(*left, flags=flags) == (1, loaded)
    assert load(header, a, b, trailer, flags=(f"--at={at + 1}",)) == (1, loaded)
    assert load(empty, header, a, b, trailer) == (1, loaded)
    assert load(a) == (1, loaded)
    assert load(a, flags=(f"--at={at + 1}",)) == (0, [(b"a", at + 1)])
    assert load(empty) == (0, [])
