"""Lets the suite run the Python client. `drivers.py` describes the lines."""

import contextlib
import os
import sys
from threading import Thread

from tessera import Client, Error, NotApplied, Outcome, Reads, RequestId, Transaction, Unknown, Verdict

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


def tell(number: str, ending: Outcome | Error) -> None:
    match ending:
        case Outcome():
            told = VERDICTS.get(ending.verdict, "declined")
        case Unknown():
            told = f"unknown {ending.id.uuid} {ending.cause!r}"
        case NotApplied():
            told = f"not-applied {ending.cause!r}"
        case _:
            told = f"rejected {ending!r}"
    os.write(1, f"{number} {told}\n".encode())


def answer(client: Client, number: str, *words: str) -> None:
    try:
        tell(number, run(client, *words))
    except Error as error:
        tell(number, error)


def connect() -> Client:
    while True:
        with contextlib.suppress(NotApplied):
            return Client(sys.argv[1], timeout=int(sys.argv[2]) / 1000)


if __name__ == "__main__":
    client = connect()
    for line in sys.stdin:
        Thread(target=answer, args=(client, *line.split())).start()
