"""Lets the suite run the Python client. `drivers.py` describes the lines."""

import contextlib
import os
import sys
from copy import copy
from datetime import timedelta
from itertools import chain
from threading import Thread

from tessera import (
    Client,
    Entry,
    Error,
    Feed,
    FeedBatch,
    NotApplied,
    Outcome,
    Reads,
    Receipt,
    RequestId,
    Scan,
    Snapshot,
    Transaction,
    Unknown,
    Verdict,
)

VERDICTS = {Verdict.COMMITTED: "committed", Verdict.CANCELLED: "cancelled"}
PLAIN = "pay", "pay-in-time", "pay-from-copy"
YEAR_2100_MS = 4_102_444_800_000
SNAPSHOTS: dict[str, Snapshot] = {}


class Sum:
    def __init__(self) -> None:
        self.count = self.sum = 0
        self.first = self.last = b""

    def add(self, entry: Entry) -> None:
        self.count += 1
        self.sum += int(entry.value)
        self.first, self.last = self.first or entry.key, entry.key

    def __str__(self) -> str:
        return f"sum {self.count} {self.sum} {self.first.decode()} {self.last.decode()}"


def given(word: str) -> str:
    return "" if word == "-" else word


def scan_of(prefix: str, limit: str) -> Scan:
    return Scan.prefix(prefix, limit=abs(int(limit)), reverse=int(limit) < 0)


def value_of(entry: Entry | None) -> str:
    return f"value {entry.value.decode()}" if entry else "absent"


def use_snapshot(client: Client, verb: str, name: str, keys: str, second: str, limit: str) -> str:
    if verb == "snapshot-open":
        SNAPSHOTS[name] = client.snapshot(*given(keys).replace(",", " ").split(), lifetime=int(second) / 1000)
        return f"at {SNAPSHOTS[name].at}"
    if verb == "snapshot-get":
        return value_of(SNAPSHOTS[name].get(keys))
    if verb == "snapshot-quit":
        client.close()
        return "closed"
    if verb == "snapshot-close":
        SNAPSHOTS[name].close()
        return "closed"
    total = Sum()
    for entry in SNAPSHOTS[name].scan(scan_of(keys, limit), suffix=given(second)):
        total.add(entry)
    return str(total)


def begin(payer: str, payee: str, uuid: str) -> Transaction:
    id = None if uuid == "-" else RequestId(payer, uuid)
    return Transaction(id).if_at_least(payer, 1).add(payer, -1, quiet=True).add(payee, 1, quiet=True)


def payment(verb: str, transfer: Transaction, counter: str) -> Transaction:
    first, _ = (copy(transfer).append(counter, mark) for mark in "xy")
    return first.if_before(YEAR_2100_MS) if verb == "pay-in-time" else first


def compare(verb: str, one: bytes | None, other: bytes | None) -> None:
    assert one == other or verb.endswith("pay-if-equal")
    if one != other:
        raise ValueError("they differ")


def look(payer: str, counter: str, marks: bytes | None) -> Transaction:
    return Transaction().get(payer) if marks else Transaction().get(payer).put(counter, "x")


def checked(verb: str, receipt: Receipt) -> Receipt:
    if "look" in verb and not receipt.entry(0):
        raise ValueError("no results")
    return receipt


def keeping(counter: str) -> Transaction:
    return Transaction().put(counter, "x", keep_for=timedelta(hours=1)).get(counter)


def kept(receipt: Receipt) -> Receipt:
    entry = receipt.entry(1)
    if not entry or not 3_600_000 <= (entry.expires_unix_ms or 0) - entry.unix_ms <= 7_200_000:
        raise ValueError("wrong expiry")
    return receipt


def run(client: Client, verb: str, payer: str, payee: str, counter: str, uuid: str) -> Outcome:
    if verb == "keep":
        return kept(client.transact(keeping(counter)))
    id = (transfer := begin(payer, payee, uuid)).id

    def decide(reads: Reads) -> Transaction:
        if verb.startswith("browse-"):
            for number in range(int(reads.get(counter) or 0)):
                reads.get(f"{counter}{number}")
        if verb == "read-then-pay":
            return transfer.put(counter, (reads.get(counter) or b"") + b"x")
        if verb == "open-or-look":
            return look(payer, counter, reads.get(counter))
        if verb == "look-if-open" and reads.get(payee):
            return Transaction().if_exists(counter).get(payer)
        if verb != "pay-unread":
            compare(verb, reads.get(payer), reads.get(payee))
        return payment(verb, transfer, counter)

    if id and verb == "outcome":
        return client.outcome(id)
    if verb in PLAIN:
        return client.transact(payment(verb, transfer, counter))
    return checked(verb, client.read_then_write(decide, id=id))


def describe(ending: Outcome | Exception | str) -> str:
    match ending:
        case str():
            return ending
        case Outcome():
            return VERDICTS.get(ending.verdict, "declined")
        case Unknown():
            return f"unknown {ending.id.uuid} {ending.cause!r}"
        case NotApplied():
            return f"not-applied {ending.cause!r}"
        case _:
            return f"rejected {ending!r}"


def tell(number: str, ending: Outcome | Exception | str) -> None:
    os.write(1, f"{number} {describe(ending)}\n".encode())


def answer(client: Client, number: str, *words: str) -> None:
    try:
        tell(number, (use_snapshot if words[0].startswith("snapshot-") else run)(client, *words))
    except (Error, ValueError) as error:
        tell(number, error)


def connect() -> Client:
    while True:
        with contextlib.suppress(NotApplied):
            return Client(
                sys.argv[1],
                certs=os.getenv("TESSERA_CERTS"),
                region=os.getenv("TESSERA_REGION"),
                timeout=int(sys.argv[2]) / 1000,
            )


def feed() -> Feed:
    addresses, timeout, certs, after, *rest = sys.argv[1:]
    since, part, parts = map(int, rest[:3])
    return Feed(
        addresses,
        after=after,
        since=since,
        prefixes=rest[3:],
        part=part,
        parts=parts,
        certs=certs,
        timeout=int(timeout) / 1000,
    )


def show(batch: FeedBatch) -> None:
    for it in batch.transactions:
        writes = (
            key.hex()
            + ("" if value is None else f"={value.hex()}")
            + (f"@{it.expires_unix_ms[key]}" if key in it.expires_unix_ms else "")
            for key, value in it.writes.items()
        )
        print(
            it.cursor,
            it.version.hex(),
            f"{it.id.home_key.hex()}/{it.id.uuid}" if it.id else "-",
            it.verdict.name,
            *writes,
        )
    print("resolved", batch.resolved, flush=True)


if __name__ == "__main__" and sys.argv[3:]:
    batches = feed()
    for _ in chain(["first"], sys.stdin):
        try:
            for batch in batches:
                show(batch)
        except Error as error:
            print(describe(error), flush=True)
elif __name__ == "__main__":
    client = connect()
    for line in sys.stdin:
        Thread(target=answer, args=(client, *line.split())).start()
