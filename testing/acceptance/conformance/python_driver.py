"""Lets the suite run the Python client. `drivers.py` describes the lines."""

import contextlib
import os
import sys
from threading import Thread

from tessera import (
    Client,
    Error,
    Feed,
    FeedBatch,
    NotApplied,
    Outcome,
    Reads,
    RequestId,
    Transaction,
    Unknown,
    Verdict,
)

VERDICTS = {Verdict.COMMITTED: "committed", Verdict.CANCELLED: "cancelled"}


def begin(payer: str, payee: str, uuid: str) -> Transaction:
    id = None if uuid == "-" else RequestId(payer, uuid)
    return Transaction(id).if_at_least(payer, 1).add(payer, -1, quiet=True).add(payee, 1, quiet=True)


def run(client: Client, verb: str, payer: str, payee: str, counter: str, uuid: str) -> Outcome:
    id = (transfer := begin(payer, payee, uuid)).id

    def decide(reads: Reads) -> Transaction:
        return transfer.put(counter, (reads.get(counter) or b"") + b"x")

    if id and verb == "outcome":
        return client.outcome(id)
    if verb == "pay":
        return client.transact(transfer.append(counter, "x"))
    return client.read_then_write(decide, id=id)


def describe(ending: Outcome | Error) -> str:
    match ending:
        case Outcome():
            return VERDICTS.get(ending.verdict, "declined")
        case Unknown():
            return f"unknown {ending.id.uuid} {ending.cause!r}"
        case NotApplied():
            return f"not-applied {ending.cause!r}"
        case _:
            return f"rejected {ending!r}"


def tell(number: str, ending: Outcome | Error) -> None:
    os.write(1, f"{number} {describe(ending)}\n".encode())


def answer(client: Client, number: str, *words: str) -> None:
    try:
        tell(number, run(client, *words))
    except Error as error:
        tell(number, error)


def connect() -> Client:
    while True:
        with contextlib.suppress(NotApplied):
            return Client(sys.argv[1], timeout=int(sys.argv[2]) / 1000)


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
            key.hex() + ("" if value is None else f"={value.hex()}") for key, value in it.writes.items()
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
    try:
        for batch in feed():
            show(batch)
    except Error as error:
        print(describe(error))
elif __name__ == "__main__":
    client = connect()
    for line in sys.stdin:
        Thread(target=answer, args=(client, *line.split())).start()
