#!/usr/bin/env python3
"""A consumer books each payment of the feed into a general ledger, in two parts. As docs/guide.md says under "To apply each change exactly once",
each part stores its cursor in the same transaction as its effects. One part falls behind, which is why the team wants three.
The guide says: "To change N, begin all parts after the lowest stored cursor."

Every payment that the faster part had already booked is then delivered again, and booked twice. The guide does not say so. Its
sentence on greatest versions covers only a copy of rows, which is all that mirror.py keeps.

Promise 71 ("once"), for a user who follows the guide.

Cause: the step in docs/guide.md, Follow the changes. A fix: say that this repeats transactions, and how to avoid it: first let
every part run up to the highest stored cursor, and no further, and then begin all new parts after that one.

The script does that if the guide no longer has the sentence, or warns of repeats beside it. CONTROL=1 does so anyway.
"""

import re
import sqlite3

from site_of_the_manual import ARCHIVES, CONTROL, REPO, addr, backup_now, deploy, end, must, serve_feed
from tessera import Client, Feed, Transaction

NODES, URL = ["db1", "db2", "db3"], f"{ARCHIVES}/ledger"
advice = [
    " ".join(it.split()) for it in open(f"{REPO}/docs/guide.md").read().split("\n\n") if "part I of N" in it
]
is_warned = (
    not advice
    or "begin all parts after the lowest stored cursor" not in advice[0]
    or re.search("repeat|again|twice", advice[0])
)
deploy(NODES)
must("backup", "start", "--to", URL)
serve_feed("feed1", URL)
client, books, since = Client(addr(*NODES), certs="certs/wallet"), sqlite3.connect("books"), backup_now()
books.executescript(
    "CREATE TABLE revenue (cents); INSERT INTO revenue VALUES (0); CREATE TABLE parts (part PRIMARY KEY, cursor)"
)


def pay(count):
    for _ in range(count):
        client.transact(Transaction().add("acct/shop", 100, quiet=True))
    return backup_now()


def cursors():
    return [cursor for (cursor,) in books.execute("SELECT cursor FROM parts ORDER BY part")]


def begin(parts, cursor):
    with books:
        books.executemany("REPLACE INTO parts VALUES (?, ?)", [(part, cursor) for part in range(parts)])


def follow(part, time=None, last=None):
    """Until that time is resolved, or exactly up to the cursor `last`."""
    stored = cursors()
    for batch in Feed(
        "feed1.internal:7400",
        after=stored[part],
        since=since,
        prefixes="acct/",
        part=part,
        parts=len(stored),
        certs="certs/mirror",
    ):
        cursor = min(batch.cursor, last or batch.cursor)
        with books:
            books.execute(
                "UPDATE revenue SET cents = cents + ?",
                [sum(100 for it in batch.transactions if it.writes and it.cursor <= cursor)],
            )
            books.execute("UPDATE parts SET cursor = ? WHERE part = ?", (cursor, part))
        if cursor == last or (time and batch.resolved >= time):
            return


begin(2, "")
at = pay(50)
for part in range(2):
    follow(part, at)
follow(0, pay(100))
if CONTROL or is_warned:
    follow(1, last=max(cursors()))
begin(3, min(cursors()))
at = pay(50)
for part in range(3):
    follow(part, at)

(booked,), paid = books.execute("SELECT cents FROM revenue").fetchone(), int(client.get("acct/shop").value)
if booked == paid:
    end(0, f"RIGHT: {paid} cents were paid and booked")
end(1, f"BUG: {paid} cents were paid, and {booked} were booked")
