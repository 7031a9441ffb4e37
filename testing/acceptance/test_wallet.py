"""The Python wallet's statements, against the versions that its payments were answered with."""

import runpy
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate
from uuid import UUID

from cluster import PATIENCE, ROOT
from tessera import Client, Entry, RequestId, Verdict

EXAMPLE = runpy.run_path(str(ROOT / "clients/python/examples/wallet.py"))
Wallet, begin, post, ledger = (EXAMPLE[name] for name in ("Wallet", "begin", "post", "ledger"))
LATENESS_MAX_MS = EXAMPLE["LATENESS_MAX_MS"]
MERCHANT = "acct/99000000"


def dated(account: str, ahead_ms: int) -> RequestId:
    """An id from a clock that is so far ahead, or that was saved so long ago."""
    return RequestId(account, UUID(int=RequestId.new(account).uuid.int + (ahead_ms << 80)))


def amounts(rows: list[str]) -> list[int]:
    return [int(row.split()[0]) for row in rows]


def test_every_statement_of_a_busy_merchant_is_in_commit_order(client: Client) -> None:
    wallet = Wallet(client)

    def pay(thread: int) -> list[tuple[bytes, list[str]]]:
        payer, paid = f"acct/{thread}0000000", list[tuple[bytes, list[str]]]()
        assert wallet.deposit(payer, 1000)
        while len(paid) < 100:
            id, memo = dated(payer, (thread - 1) * 2000), f"{thread}.{len(paid)}"
            sale = post(post(begin(id).if_at_least(payer, 10), id, payer, -10, memo), id, MERCHANT, 10, memo)
            if receipt := client.transact(post(sale, id, MERCHANT, -1, "fee")):
                paid.append((receipt.version, ["-1 fee", f"+10 {memo}"]))
        return paid

    with ThreadPoolExecutor(8) as threads:
        payers, statements = [threads.submit(pay, thread) for thread in range(8)], []
        while not all(payer.done() for payer in payers):
            statements.append(wallet.statement(MERCHANT, rows=2000, page=50))
    payments = sorted((payment for payer in payers for payment in payer.result()), reverse=True)
    expected = [row for _, rows in payments for row in rows]
    assert wallet.statement(MERCHANT, rows=2000, page=7) == (7200, expected)
    assert wallet.statement(MERCHANT) == (7200, expected[:20])
    for balance, rows in statements:
        assert rows == expected[len(expected) - len(rows) :] and sum(amounts(rows)) == balance


def test_a_payment_whose_id_was_saved_early_shows_no_overdraft(client: Client) -> None:
    wallet, saved = Wallet(client), dated("acct/a", PATIENCE * 1000)
    assert client.transact(
        post(begin(id := dated("acct/a", PATIENCE * 1000 + 5000)), id, "acct/a", 100, "deposit")
    )
    assert client.transact(post(begin(saved).if_at_least("acct/a", 80), saved, "acct/a", -80, "rent"))
    assert saved.row("") > id.row("")

    stale = dated("acct/a", -2 * LATENESS_MAX_MS)
    assert client.transact(post(begin(stale), stale, "acct/a", -1, "late")).verdict is Verdict.GUARD_FAILED
    assert wallet.statement("acct/a", rows=1, page=1) == (20, ["-80 rent"])
    assert list(accumulate(reversed(amounts(wallet.statement("acct/a", page=1)[1])))) == [100, 20]


def test_a_statement_reads_only_as_far_as_a_late_row_can_be() -> None:
    def row(named_ms: int, late_ms: int) -> Entry:
        version = ((named_ms + late_ms) * 1_000_000).to_bytes(8)
        return Entry(RequestId("a", UUID(int=named_ms << 80)).row("é/"), b"", version)

    newest = 10 * LATENESS_MAX_MS
    rows = [
        row(newest - age, LATENESS_MAX_MS - 1 if age == LATENESS_MAX_MS - 2 else 0) for age in range(newest)
    ]
    ordered = EXAMPLE["in_commit_order"](unread := iter(rows), "é/")
    assert [next(ordered), next(ordered), next(unread)] == [
        rows[LATENESS_MAX_MS - 2],
        rows[0],
        rows[LATENESS_MAX_MS + 1],
    ]
