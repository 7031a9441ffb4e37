"""Each client's snapshots must show one moment, beside payments and through a move or a death, or else fail and say why."""

import json
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from itertools import count
from pathlib import Path
from threading import Event

from cluster import PATIENCE, Cluster, eventually, started
from drivers import Driver, clients
from tessera import Client, Transaction
from tessera._waiting import finish
from tessera._wire import tessera_pb2 as pb

ACCOUNTS = 30_000
OPENING = 100
LONG_MS = "600000"
FIRST, LAST = (f"acct/{number:08}/balance" for number in (0, ACCOUNTS - 1))
BALANCED = ["sum", str(ACCOUNTS), str(ACCOUNTS * OPENING)]


def drivers_of(stack: ExitStack, cluster: Cluster, certs: Path | None = None) -> dict[str, Driver]:
    """`batches` differs from `asyncio` only in its transactions."""
    prefix = ["env", f"TESSERA_CERTS={certs}"] if certs else []
    return {
        name: stack.enter_context(
            closing(Driver([*prefix, *command, cluster.addresses, str(PATIENCE * 1000)]))
        )
        for name, command in clients().items()
        if name != "batches"
    }


def all_say(drivers: dict[str, Driver], line: str) -> dict[str, list[str]]:
    with ThreadPoolExecutor(len(drivers)) as threads:
        return dict(
            zip(drivers, threads.map(lambda driver: driver.ask(*line.split()), drivers.values()), strict=True)
        )


def expect(drivers: dict[str, Driver], line: str, answer: list[str]) -> None:
    assert all_say(drivers, line) == dict.fromkeys(drivers, answer)


def expect_rejection(drivers: dict[str, Driver], line: str, reason: str) -> None:
    for name, words in all_say(drivers, line).items():
        assert words[0] == "rejected", (name, words)
        assert reason in " ".join(words), (name, words)


def open_all(drivers: dict[str, Driver], words: str) -> list[int]:
    answers = all_say(drivers, f"snapshot-open {words} -")
    assert all(answer[0] == "at" for answer in answers.values()), answers
    return [int(answer[1]) for answer in answers.values()]


def open_accounts(client: Client) -> None:
    for first in range(0, ACCOUNTS, 1000):
        opening = Transaction()
        for number in range(first, first + 1000):
            opening = opening.put(f"acct/{number:08}/balance", str(OPENING))
        assert client.transact(opening)


@contextmanager
def payments(client: Client) -> Iterator[None]:
    """Between the two ends of the keys, and with rows in between that a suffix must leave out."""
    stop = Event()

    def pay() -> None:
        for number in count():
            payer, payee = (f"acct/{it:08}/" for it in (number * 7 % 1000, ACCOUNTS - 1 - number % 1000))
            transfer = (
                Transaction().add(payer + "balance", -1, quiet=True).add(payee + "balance", 1, quiet=True)
            )
            assert client.transact(
                transfer.put(f"{payer}{number:032x}", "-1").put(f"{payee}{number:032x}", "1")
            )
            if stop.is_set():
                return

    with ThreadPoolExecutor(1) as thread:
        paying = thread.submit(pay)
        try:
            yield
        finally:
            stop.set()
        paying.result()


def test_the_books_balance_beside_payments_and_through_a_move_or_a_death(stack: ExitStack) -> None:
    cluster = stack.enter_context(started("--nodes 4 --ranges 1"))
    client = stack.enter_context(Client(cluster.addresses, timeout=PATIENCE))
    drivers = drivers_of(stack, cluster)
    open_accounts(client)
    for number in (10_000, 20_000):
        cluster.tessera(f"range split acct/{number:08}")
    with payments(client):
        client.put("marker", "1")
        times = open_all(drivers, f"books - {LONG_MS}")
        later = client.transact(Transaction().put("marker", "2").put("added", "1"))
        assert max(times) <= int.from_bytes(later.version[:8])
        expect(drivers, "snapshot-get books marker - -", ["value", "1"])
        expect(drivers, "snapshot-get books added - -", ["absent"])
        expect(drivers, "snapshot-sum books acct/ /balance 1000", [*BALANCED, FIRST, LAST])
        expect(drivers, "snapshot-sum books none/ - 1", ["sum", "0", "0"])
        # The ledger's rows add up to nothing too, if none is from another moment.
        assert {words[2] for words in all_say(drivers, "snapshot-sum books acct/ - 7").values()} == {
            BALANCED[2]
        }

        moved = cluster.ranges()[0]
        leaver = moved["replicas"][0]
        (spare,) = set(cluster.nodes) - set(moved["replicas"])
        cluster.tessera(f"range move {moved['id']} --from {leaver} --to {spare}")
        eventually(lambda: leaver not in cluster.ranges()[0]["replicas"])
        expect(drivers, "snapshot-sum books acct/ /balance -1000", [*BALANCED, LAST, FIRST])

        eventually(lambda: not any(it.get("secondhand") for it in cluster.ranges()))
        open_all(drivers, f"again acct/,marker {LONG_MS}")
        victim = moved["replicas"][1]
        cluster.kill(victim)
        expect(drivers, "snapshot-sum again acct/ /balance 10000", [*BALANCED, FIRST, LAST])
        expect(drivers, "snapshot-close again - - -", ["closed"])
        printed = json.loads(cluster.tessera("scan --snapshot --prefix acct/ --suffix /balance --json"))
        assert sum(int(entry["value"]) for entry in printed["entries"]) == ACCOUNTS * OPENING
        assert (len(printed["entries"]), printed["more"]) == (ACCOUNTS, False)


def test_a_snapshot_keeps_to_its_prefixes_its_certificate_and_its_lifetime(
    stack: ExitStack, secured: Cluster
) -> None:
    admin = stack.enter_context(Client(secured.addresses, certs=secured.admin, timeout=PATIENCE))
    assert admin.transact(Transaction().put("ours/a", "1").put("ours/b", "2").put("theirs/a", "4"))
    drivers = drivers_of(stack, secured, secured.certify("read-only auditor --prefix ours/"))

    open_all(drivers, f"all - {LONG_MS}")
    expect(drivers, "snapshot-sum all ours/ - 1", ["sum", "2", "3", "ours/a", "ours/b"])
    for line in (
        "snapshot-get all theirs/a - -",
        "snapshot-sum all o - 1",
        f"snapshot-open wide theirs/ {LONG_MS} -",
    ):
        expect_rejection(drivers, line, "its certificate has the prefixes")

    open_all(drivers, f"narrow ours/a {LONG_MS}")
    expect_rejection(drivers, "snapshot-get narrow ours/b - -", "leaves the snapshot")
    expect_rejection(drivers, "snapshot-sum all ours/ - 10001", "scan.limit")
    expect_rejection(drivers, "snapshot-open long - 3600001 -", "over an hour")

    open_all(drivers, "brief - 3000")
    eventually(
        lambda: all(
            words[0] != "value" for words in all_say(drivers, "snapshot-get brief ours/a - -").values()
        )
    )
    expect_rejection(drivers, "snapshot-get brief ours/a - -", "lifetime is over")


def test_a_quota_makes_a_trial_balance_slow_and_top_shows_its_rows(stack: ExitStack, three: Cluster) -> None:
    client = stack.enter_context(Client(three.addresses, timeout=PATIENCE))
    open_accounts(client)
    drivers = drivers_of(stack, three)
    open_all(drivers, f"books acct/ {LONG_MS}")
    books = client.snapshot("acct/")._reads
    three.tessera("quota set 127.0.0.1 --rows 500")

    def is_limited() -> bool:
        entries, _ = finish(books._page(pb.Scan(start=b"acct/", end=b"acct/00000600"), b""))
        return len(entries) == 500

    eventually(is_limited)
    expect(
        drivers,
        "snapshot-sum books acct/00000 - 10",
        ["sum", "1000", "100000", FIRST, "acct/00000999/balance"],
    )
    spans = json.loads(three.tessera("top --json"))["spans"]
    assert any(it["per_second"]["rows"] > 0 for it in spans), spans


def test_a_snapshot_without_prefixes_asks_for_nothing_that_is_denied(
    stack: ExitStack, secured: Cluster
) -> None:
    drivers = drivers_of(stack, secured, secured.certify("read-only auditor --prefix ours/"))
    # Each opening waits for its pins, which is long enough for its node to be probed.
    for _ in range(3):
        open_all(drivers, f"books - {LONG_MS}")
        expect(drivers, "snapshot-close books - - -", ["closed"])
    for name, node in secured.nodes.items():
        assert "audit: denied" not in Path(node["log"]).read_text(), name
