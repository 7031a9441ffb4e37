"""A wallet: transfers, holds that expire, statements, and what to do after a timeout.

    tessera dev &
    python clients/python/examples/wallet.py

All of an account's keys begin alike, so they lie together and one read sees them at one moment:

    acct/NAME                the balance that can be spent, in cents
    acct/NAME/hold/UUID      cents set aside, and until when
    acct/NAME/ledger/ROW     one change of the balance, and why

The newest rows sort first, next to the balance, so a ledger that outgrows its range sheds only old rows.
A row is named by the time of its id, but takes effect at its version. Every payment has a deadline that bounds
how much later that can be, and so a statement can put the rows in order without reading them all.
"""

import bisect
import os
import secrets
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import islice

from tessera import Client, Entry, NotApplied, Outcome, RequestId, Scan, Transaction, Unknown, Verdict

TIMEOUT = 10.0
TRIES_MAX = 5
# Statements rely on this bound for all the rows that were ever written, so it may be raised but never lowered.
LATENESS_MAX_MS = 10_000


@dataclass(frozen=True)
class Hold:
    account: str
    key: str
    cents: int
    until_ms: int


def ledger(account: str) -> str:
    return f"{account}/ledger/"


def now_ms() -> int:
    return time.time_ns() // 1_000_000


def begin(id: RequestId) -> Transaction:
    """Every payment's first guard."""
    return Transaction(id).if_stamped_before(id.unix_ms + LATENESS_MAX_MS)


def post(transaction: Transaction, id: RequestId, account: str, cents: int, memo: str) -> Transaction:
    """A balance never changes without a ledger row of its own."""
    row = id.row(ledger(account), leg=len(transaction.operations))
    return transaction.add(account, cents, quiet=True).put(row, f"{cents:+} {memo}")


def in_commit_order(rows: Iterator[Entry], prefix: str) -> Iterator[Entry]:
    """Takes a ledger in the order of its keys. Holds each row back until no unread one can be newer."""
    held: list[Entry] = []
    for row in rows:
        bisect.insort(held, row, key=lambda row: (row.version, row.key))
        named_ms = int(row.key.removeprefix(prefix.encode())[:12], 16) ^ 0xFFFF_FFFF_FFFF
        while held and held[-1].unix_ms >= named_ms + LATENESS_MAX_MS:
            yield held.pop()
    yield from reversed(held)


def require(condition: bool, problem: str) -> None:
    if not condition:
        raise ValueError(problem)


class Wallet:
    def __init__(self, client: Client, timeout: float = TIMEOUT) -> None:
        self.client, self.timeout = client, timeout

    def deposit(self, account: str, cents: int) -> bool:
        require(cents > 0, "a deposit must be positive")
        return self.run(account, lambda id: post(begin(id), id, account, cents, "deposit")) is not None

    def transfer(self, payer: str, payee: str, cents: int, memo: str) -> bool:
        """False if the payer has too little."""
        require(cents > 0 and payer != payee, "a transfer pays another a positive amount")

        def build(id: RequestId) -> Transaction:
            debit = post(begin(id).if_at_least(payer, cents), id, payer, -cents, memo)
            return post(debit, id, payee, cents, memo)

        return self.run(payer, build) is not None

    def hold(self, account: str, cents: int, lasts_ms: int = 60_000) -> Hold | None:
        """Sets money aside, so that nothing else can spend it."""
        require(cents > 0, "a hold must be positive")
        until_ms = now_ms() + lasts_ms

        def key(id: RequestId) -> str:
            return f"{account}/hold/{id.uuid.hex}"

        def build(id: RequestId) -> Transaction:
            debit = post(begin(id).if_at_least(account, cents), id, account, -cents, "hold")
            return debit.put(key(id), f"{cents} {until_ms}")

        id = self.run(account, build)
        return Hold(account, key(id), cents, until_ms) if id else None

    def capture(self, hold: Hold, payee: str, cents: int) -> bool:
        """Pays out of a hold and gives the rest back. False if it has expired, or has been paid."""
        require(0 <= cents <= hold.cents and payee != hold.account, "a capture pays another, out of its hold")

        def build(id: RequestId) -> Transaction:
            ended = begin(id).if_before(hold.until_ms).if_exists(hold.key).delete(hold.key)
            paid = post(ended, id, payee, cents, "capture")
            return post(paid, id, hold.account, hold.cents - cents, "rest of hold")

        return self.run(hold.account, build) is not None

    def release(self, hold: Hold) -> bool:
        """Gives all of a hold back. False if it is gone."""

        def build(id: RequestId) -> Transaction:
            return post(
                begin(id).if_exists(hold.key).delete(hold.key), id, hold.account, hold.cents, "release"
            )

        return self.run(hold.account, build) is not None

    def sweep(self, account: str) -> None:
        """Releases the holds that have expired."""
        for entry in self.client.scan(Scan.prefix(f"{account}/hold/")):
            cents, until_ms = map(int, entry.value.split())
            if until_ms <= now_ms():
                self.release(Hold(account, entry.key.decode(), cents, until_ms))

    def statement(self, account: str, rows: int = 20, page: int = 200) -> tuple[int, list[str]]:
        """The balance and the latest rows that led to it, newest first."""
        balance = self.client.get(account)
        if balance is None:
            return 0, []
        ordered = in_commit_order(self.client.scan(Scan.prefix(ledger(account), limit=page)), ledger(account))
        # The balance has the greatest version of the rows that it counts. Others came while the pages were read.
        counted = (row for row in ordered if row.version <= balance.version)
        return int(balance.value), [row.value.decode() for row in islice(counted, rows)]

    def run(self, payer: str, build: Callable[[RequestId], Transaction]) -> RequestId | None:
        """Applies a payment exactly once and returns its id, or `None` if it is declined.

        A new id is taken only when the last one is known to have applied nothing.
        """
        for tries in range(TRIES_MAX):
            # A service saves the id with its order here, and after a crash calls `settle` with it.
            id = RequestId.in_ledger(ledger(payer))
            try:
                outcome: Outcome = self.client.transact(build(id), timeout=TIMEOUT if tries else self.timeout)
            except Unknown:
                outcome = self.settle(id)
            was_late = (outcome.verdict, outcome.failed_index) == (Verdict.GUARD_FAILED, 0)
            if outcome.verdict is not Verdict.CANCELLED and not was_late:
                return id if outcome.committed else None
        raise NotApplied(
            "the cluster did not take the payment; check this machine's clock, or try again later"
        )

    def settle(self, id: RequestId) -> Outcome:
        """A timeout is not a failure: the payment may have been made. Only the cluster can say.

        If even this fails, the order must stay open until a person has looked at the ledger.
        """
        while True:
            try:
                return self.client.outcome(id)
            except Unknown as error:
                if error.lasting:
                    raise
                time.sleep(1)


def main() -> None:
    addresses, certs = os.environ.get("TESSERA_ADDR", "127.0.0.1:7401"), os.environ.get("TESSERA_CERTS")
    with Client(addresses, certs=certs) as client:
        wallet, run = Wallet(client), secrets.token_hex(4)
        alice, bob = f"acct/alice-{run}", f"acct/bob-{run}"

        def say(what: str, done: bool) -> None:
            print(f"{what}: {'done' if done else 'declined'}")

        say("deposit 10000", wallet.deposit(alice, 10_000))
        say("transfer 2500", wallet.transfer(alice, bob, 2500, "rent"))
        hold = wallet.hold(alice, 6000)
        say("hold 6000", hold is not None)
        say("transfer 2000", wallet.transfer(alice, bob, 2000, "books"))
        if hold:
            say("capture 4500", wallet.capture(hold, bob, 4500))
            say("capture again", wallet.capture(hold, bob, 4500))
        if brief := wallet.hold(alice, 700, lasts_ms=0):
            say("capture after the hold expired", wallet.capture(brief, bob, 700))
        wallet.sweep(alice)
        hasty = Wallet(client, timeout=0.0002)
        say("transfer 300, through a timeout", hasty.transfer(alice, bob, 300, "coffee"))

        for name, account in ("alice", alice), ("bob", bob):
            balance, rows = wallet.statement(account)
            print(f"{name} has {balance}", *rows, sep="\n  ")


if __name__ == "__main__":
    main()
