"""Lets the suite run the Python client. `drivers.py` describes the lines."""

import contextlib
import os
import sys
from threading import Thread

from tessera import Client, NotApplied, Outcome, Reads, Rejected, RequestId, Transaction, Unknown, Verdict

VERDICTS = {Verdict.COMMITTED: "committed", Verdict.CANCELLED: "cancelled"}


def run(client: Client, verb: str, payer: str, payee: str, counter: str, uuid: str) -> Outcome:
    id = None if uuid == "-" else RequestId(payer, uuid)
    transfer = Transaction(id).if_at_least(payer, 1).add(payer, -1, quiet=True).add(payee, 1, quiet=True)

    def decide(reads: Reads) -> Transaction:
        return transfer.put(counter, (reads.get(counter) or b"") + b"x")

    if id and verb == "outcome":
        return client.outcome(id)
    if verb == "pay":
        return client.transact(transfer.append(counter, "x"))
    return client.read_then_write(decide, id=id)


def answer(client: Client, number: str, *words: str) -> None:
    try:
        told = VERDICTS.get(run(client, *words).verdict, "declined")
    except Unknown as error:
        told = f"unknown {error.id.uuid} {error.cause!r}"
    except NotApplied as error:
        told = f"not-applied {error.cause!r}"
    except Rejected as error:
        told = f"rejected {error.message!r}"
    os.write(1, f"{number} {told}\n".encode())


def connect() -> Client:
    while True:
        with contextlib.suppress(NotApplied):
            return Client(sys.argv[1], timeout=int(sys.argv[2]) / 1000)


if __name__ == "__main__":
    client = connect()
    for line in sys.stdin:
        Thread(target=answer, args=(client, *line.split())).start()
