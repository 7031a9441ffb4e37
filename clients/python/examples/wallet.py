"""A wallet: transfers, holds and captures, statements, and what to do after a timeout.

    tessera dev &
    python clients/python/examples/wallet.py

All of an account's keys begin alike, so they lie together and one read sees them at one moment:

    acct/NAME                the balance that can be spent, in cents
    acct/NAME/hold/UUID      cents set aside
    acct/NAME/ledger/ROW     one change of the balance, and why

The newest rows sort first, next to the balance, so a ledger that outgrows its range sheds only old rows.
"""

import os
import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass

from tessera import Client, NotApplied, Outcome, RequestId, Scan, Transaction, Unknown, Verdict

TIMEOUT = 10.0
TRIES_MAX = 5


@dataclass(frozen=True)
class Hold:
    account: str
    key: str
    cents: int


def ledger(account: str) -> str:
    return f"{account}/ledger/"


def post(transaction: Transaction, id: RequestId, account: str, cents: int, memo: str) -> Transaction:
    """A balance never changes without its ledger row."""
    return transaction.add(account, cents).put(id.row(ledger(account)), f"{cents:+} {memo}")


def require(condition: bool, problem: str) -> None:
    if not condition:
        raise ValueError(problem)


class Wallet:
    def __init__(self, client: Client, timeout: float = TIMEOUT) -> None:
        self.client, self.timeout = client, timeout

    def deposit(self, account: str, cents: int) -> bool:
        require(cents > 0, "a deposit must be positive")
        return self.run(account, lambda id: post(Transaction(id), id, account, cents, "deposit")) is not None

    def transfer(self, payer: str, payee: str, cents: int, memo: str) -> bool:
        """False if the payer has too little."""
        require(cents > 0 and payer != payee, "a transfer pays another a positive amount")

        def build(id: RequestId) -> Transaction:
            debit = post(Transaction(id).if_at_least(payer, cents), id, payer, -cents, memo)
            return post(debit, id, payee, cents, memo)

        return self.run(payer, build) is not None

    def hold(self, account: str, cents: int) -> Hold | None:
        """Sets money aside, so that nothing else can spend it."""
        require(cents > 0, "a hold must be positive")

        def key(id: RequestId) -> str:
            return f"{account}/hold/{id.uuid.hex}"

        def build(id: RequestId) -> Transaction:
            debit = post(Transaction(id).if_at_least(account, cents), id, account, -cents, "hold")
            return debit.put(key(id), str(cents))

        id = self.run(account, build)
        return Hold(account, key(id), cents) if id else None

    def capture(self, hold: Hold, payee: str, cents: int) -> bool:
        """Pays out of a hold and gives the rest back. False if the hold is gone, so it is paid only once."""
        require(0 <= cents <= hold.cents and payee != hold.account, "a capture pays another, out of its hold")

        def build(id: RequestId) -> Transaction:
            ended = Transaction(id).if_equals(hold.key, str(hold.cents)).delete(hold.key)
            paid = post(ended, id, payee, cents, "capture")
            return post(paid, id, hold.account, hold.cents - cents, "rest of hold")

        return self.run(hold.account, build) is not None

    def statement(self, account: str, rows: int = 20) -> tuple[int, list[str]]:
        """The balance and the latest rows, newest first, as of one moment."""
        latest = Scan.prefix(ledger(account), limit=rows)
        receipt = self.client.transact(Transaction().get(account).scan(latest))
        balance = receipt.entry(0)
        return int(balance.value) if balance else 0, [
            row.value.decode() for row in receipt.results[1].entries
        ]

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
            if outcome.verdict is not Verdict.CANCELLED:
                return id if outcome.committed else None
        raise NotApplied("the cluster did not take the payment; try again later")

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
        hasty = Wallet(client, timeout=0.0002)
        say("transfer 300, through a timeout", hasty.transfer(alice, bob, 300, "coffee"))

        for name, account in ("alice", alice), ("bob", bob):
            balance, rows = wallet.statement(account)
            print(f"{name} has {balance}", *rows, sep="\n  ")


if __name__ == "__main__":
    main()
