"""The Python client against real clusters, with nodes killed and frozen under it."""

import contextlib
import json
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event
from uuid import UUID

import pytest

from cluster import PATIENCE, RELEASE, Cluster, eventually, free_ports, run, started
from tessera import Client, NotApplied, Reads, Rejected, RequestId, Scan, Transaction, Unknown, Verdict

# One in each of twelve ranges, so that every node coordinates some.
ACCOUNTS = [f"acct/{(2 * index + 1) * 10**8 // 24:08}" for index in range(12)]


def number(client: Client, key: str) -> int:
    entry = client.get(key)
    return int(entry.value) if entry else 0


def test_guards_and_operations(client: Client) -> None:
    client.put("a", b"\x00")
    guarded = Transaction().if_exists("a").if_absent("b").if_equals("a", b"\x00").if_at_most("b", 0)
    assert client.transact(guarded.append("a", "é").add("b", -7).put("c", "").delete("c")).committed
    found = client.transact(Transaction().get("a").get("b").get("c"))
    assert [entry and entry.value for entry in map(found.entry, range(3))] == ["\0é".encode(), b"-7", None]

    declined = client.transact(Transaction().if_exists("a").if_at_least("b", 0).delete("a"))
    assert (declined.verdict, declined.failed_index) == (Verdict.GUARD_FAILED, 1)
    assert declined.id and found and not any((declined, declined.verdict, client.outcome(declined.id)))
    assert client.transact(Transaction().add("a", 1)).verdict is Verdict.OPERATION_FAILED
    for key, value in (b"\xff", b""), (b"large", bytes(3 << 20)):
        with pytest.raises(Rejected):
            client.put(key, value)


@pytest.mark.parametrize("key", [b"acct/1", b"acct/\x80\x39", rb"a\x41", b"$HOME", b"a b", b"-a", b"a\0"])
def test_an_id_that_is_pasted_from_a_log_is_the_same(three: Cluster, client: Client, key: bytes) -> None:
    uuid, home_key = str(client.transact(Transaction().add(key, 1)).id).split(" at ")
    assert run("sh", "-c", f"{RELEASE}/tessera outcome {home_key} {uuid}", env=three.env) == "committed\n"


def test_an_id_runs_at_most_once(client: Client) -> None:
    used, closed = RequestId.new("count"), RequestId.new("count")
    assert used.uuid.version == 7 and client.peek(used) is None
    assert client.transact(Transaction(used).add("count", 1)).committed
    assert client.transact(Transaction(used).add("count", 1)).replayed
    assert client.outcome(used).committed
    assert client.outcome(closed).verdict is Verdict.CANCELLED
    assert client.transact(Transaction(closed).add("count", 1)).verdict is Verdict.CANCELLED
    with pytest.raises(Rejected, match="other guards or operations"):
        client.transact(Transaction(used).add("count", 2))
    assert number(client, "count") == 1


def test_pages_cross_ranges_in_both_directions(client: Client) -> None:
    for key in *ACCOUNTS, "acct0":
        client.put(key, "")
    for reverse in False, True:
        found = client.scan(Scan.prefix("acct/", limit=5, reverse=reverse))
        assert [entry.key.decode() for entry in found] == sorted(ACCOUNTS, reverse=reverse)


def test_read_then_write_loses_no_update(client: Client) -> None:
    def lengthen(reads: Reads) -> Transaction:
        return Transaction().put("tally", (reads.get("tally") or b"") + b"|")

    with ThreadPoolExecutor(8) as threads:
        assert all(receipt.committed for receipt in threads.map(client.read_then_write, [lengthen] * 16))
    assert [entry.value for entry in client.scan(Scan.prefix("tally"))] == [b"|" * 16]
    assert client.read_then_write(lambda reads: lengthen(reads).if_exists("nothing")).failed_index == 0


def test_read_then_write_runs_once_under_a_saved_id(client: Client) -> None:
    client.put("payer", "100")
    id, unpaid, disturbances = RequestId.new("payer"), RequestId.new("payer"), ["200"]

    def pay_half(reads: Reads) -> Transaction:
        balance = int(reads.get("payer") or 0)
        if disturbances:
            client.put("payer", disturbances.pop())
        return Transaction().if_at_most("payer", balance).add("payer", -balance // 2)

    def decline(_: Reads) -> Transaction:
        raise ValueError("too poor")

    assert client.read_then_write(pay_half, id=id) and client.outcome(id)
    for decide in pay_half, decline:
        again = client.read_then_write(decide, id=id)
        assert again.committed and again.replayed
    with pytest.raises(ValueError):
        client.read_then_write(decline, id=unpaid)
    assert client.read_then_write(pay_half, id=unpaid).verdict is Verdict.CANCELLED
    assert number(client, "payer") == 100


def test_rivals_under_one_id_pay_once(client: Client) -> None:
    def lengthen(reads: Reads) -> Transaction:
        return Transaction().put("tally", (reads.get("tally") or b"") + b"|")

    ids = [RequestId.new("tally") for _ in range(8)]
    with ThreadPoolExecutor(8) as threads:
        assert all(threads.map(lambda id: client.read_then_write(lengthen, id=id), sorted(ids * 3, key=str)))
    assert [entry.value for entry in client.scan(Scan.prefix("tally"))] == [b"|" * len(ids)]


def test_no_call_ignores_an_id(client: Client) -> None:
    id = RequestId.new("count")
    with pytest.raises(Rejected, match="no id"):
        client.transact(Transaction(id).get("count"))
    with pytest.raises(Rejected, match="id=id"):
        client.read_then_write(lambda _: Transaction(id).add("count", 1))
    assert client.read_then_write(lambda reads: Transaction().get(reads.get("count") or "other"), id=id)
    assert client.outcome(id) and number(client, "count") == 0


def test_no_error_says_that_a_saved_id_was_not_applied(client: Client, three: Cluster) -> None:
    def calls(id: RequestId, timeout: float | None) -> Iterator[Unknown]:
        def count(reads: Reads) -> Transaction:
            return Transaction().put("count", reads.get("count") or "")

        kinds: tuple[Callable[[], object], ...] = (
            lambda: client.outcome(id, timeout=timeout),
            lambda: client.peek(id, timeout=timeout),
            lambda: client.transact(Transaction(id).add("count", 1), timeout=timeout),
            lambda: client.read_then_write(count, id=id, timeout=timeout),
        )
        for call in kinds:
            with pytest.raises(Unknown) as unknown:
                call()
            yield unknown.value

    assert all(error.lasting for error in calls(RequestId(b"count", UUID(int=7 << 76)), None))
    with three.frozen(*three.nodes):
        for timeout in 0, 0.1:
            assert not any(error.lasting for error in calls(RequestId.new("count"), timeout))


def test_an_address_that_passes_to_another_cluster_gets_nothing(client: Client, three: Cluster) -> None:
    with started("--nodes 3") as other, Client(other.addresses, timeout=PATIENCE) as theirs:
        address, seed = three.nodes["n3"]["addr"], other.nodes["n1"]["peer"]
        three.kill("n3")
        eventually(lambda: not Path(f"/proc/{three.nodes['n3']['pid']}").exists())
        other.spawn(f"serve --name new --data-dir {other.folder}/new --listen {address} --join {seed}")
        with Client(address, timeout=PATIENCE) as newcomer:
            assert newcomer.get("a") is None and newcomer.cluster == theirs.cluster
        for account in ACCOUNTS:
            receipt = client.transact(Transaction().add(account, 1))
            assert receipt.id and client.outcome(receipt.id)
        assert len(list(client.scan(Scan()))) == len(ACCOUNTS) and not list(theirs.scan(Scan()))
        assert (
            client.cluster
            == json.loads(three.tessera(f"status --json --cluster {client.cluster}"))["cluster"]
        )
        with pytest.raises(NotApplied):
            Client(address, cluster=client.cluster, timeout=0.5)


class Transfers:
    """Threads that pass a cent around. Any error fails the test, and so does a lost or repeated transfer."""

    def __init__(self, client: Client) -> None:
        self.client, self.stop, self.done = client, Event(), [0] * len(ACCOUNTS)

    def send(self, lane: int) -> None:
        payer, payee = ACCOUNTS[lane], ACCOUNTS[(lane + 5) % len(ACCOUNTS)]
        while not self.stop.wait(0.01):
            transfer = Transaction().add(payer, -1).add(payee, 1).add(f"{payer}/sent", 1)
            assert self.client.transact(transfer).committed
            self.done[lane] += 1

    def go_on(self) -> None:
        wanted = [done + 20 for done in self.done]
        eventually(lambda: self.stop.is_set() or all(map(int.__ge__, self.done, wanted)))


@contextlib.contextmanager
def transfers(cluster: Cluster) -> Iterator[Transfers]:
    with Client(cluster.addresses, timeout=PATIENCE) as client, ThreadPoolExecutor(len(ACCOUNTS)) as threads:
        load = Transfers(client)
        lanes = [threads.submit(load.send, lane) for lane in range(len(ACCOUNTS))]
        for lane in lanes:
            lane.add_done_callback(lambda _: load.stop.set())
        try:
            load.go_on()
            yield load
        finally:
            load.stop.set()
        for lane in lanes:
            lane.result()
        assert [number(client, f"{account}/sent") for account in ACCOUNTS] == load.done
        assert sum(number(client, account) for account in ACCOUNTS) == 0


def committed_by(cluster: Cluster, name: str) -> float:
    return cluster.metrics(name)['tessera_answers_total{kind="committed"}']


def test_addresses_may_have_spaces_between_them(three: Cluster) -> None:
    with (
        free_ports() as unused,
        Client(f"127.0.0.1:{unused}, {three.nodes['n1']['addr']},", timeout=PATIENCE) as client,
    ):
        assert client.get("absent") is None


def test_a_killed_node_causes_no_error(five: Cluster) -> None:
    with transfers(five) as load:
        assert committed_by(five, "n1") > 0
        five.kill("n1")
        load.go_on()


def test_a_frozen_node_causes_no_error_and_is_used_again(five: Cluster) -> None:
    with transfers(five) as load:
        with five.frozen("n1"):
            load.go_on()
        thawed = committed_by(five, "n1")
        eventually(lambda: committed_by(five, "n1") > thawed + 100)


def test_the_client_follows_a_drain_and_outlives_the_node(five: Cluster) -> None:
    with transfers(five) as load:
        five.tessera("node drain n1")
        five.tessera("node remove n1")
        eventually(lambda: load.client.epoch > 1)
        load.go_on()


def test_a_timeout_is_unknown_until_the_outcome_is_asked(client: Client, three: Cluster) -> None:
    client.put("count", "0")
    with three.frozen(*three.nodes):
        with pytest.raises(Unknown) as timeout:
            client.transact(Transaction().add("count", 1), timeout=0.3)
        with pytest.raises(NotApplied):
            client.transact(Transaction().get("count"), timeout=0.1)
    outcome = client.outcome(timeout.value.id)
    time.sleep(0.2)
    assert number(client, "count") == outcome.committed


def test_what_was_never_sent_is_not_in_doubt(client: Client) -> None:
    with pytest.raises(NotApplied):
        client.transact(Transaction().add("count", 1), timeout=0)
    client.close()
    with pytest.raises(NotApplied, match="closed"):
        client.put("count", "1")


def test_certificates_and_their_prefixes(secured: Cluster) -> None:
    with Client(secured.addresses, certs=secured.certify("read-write wallet --prefix acct/")) as wallet:
        wallet.put("acct/1", "5")
        with pytest.raises(Rejected) as denied:
            wallet.get("other")
        assert denied.value.code == "PERMISSION_DENIED"
    with Client(secured.addresses, certs=secured.certify("read-only auditor --prefix acct/")) as auditor:
        assert number(auditor, "acct/1") == 5
        with pytest.raises(Rejected):
            auditor.delete("acct/1")
    with pytest.raises(NotApplied):
        Client(secured.addresses, timeout=0.5)


def test_both_clients_choose_the_same_coordinators(five: Cluster) -> None:
    def check(client: Client, account: str) -> None:
        before = {name: committed_by(five, name) for name in five.nodes}
        client.put(account, "")
        chosen = {name for name in five.nodes if committed_by(five, name) > before[name]}
        # The command's Rust client may hedge, but it asks the same node first.
        five.tessera(f"get {account}")
        eventually(lambda: any(committed_by(five, name) > before[name] + 1 for name in chosen))

    with Client(five.addresses, slow=60) as client:
        for account in ACCOUNTS:
            check(client, account)


def test_a_write_has_one_version_however_it_is_asked_for(three: Cluster, client: Client) -> None:
    id = RequestId.new(ACCOUNTS[0])
    write = Transaction(id).add(ACCOUNTS[0], 1, quiet=True).add(ACCOUNTS[-1], 1)
    first, entry = client.transact(write), client.get(ACCOUNTS[-1])
    assert (
        entry
        and entry.version == first.version == client.transact(write).version == client.outcome(id).version
    )
    assert (
        json.loads(three.tessera(f"outcome {ACCOUNTS[0]} {id.uuid} --peek --json"))["version"]
        == first.version.hex()
    )
    later = run(
        RELEASE / "tessera", "txn", "--json", f"before {2**64 - 1}", f"add {ACCOUNTS[0]} 1", env=three.env
    )
    assert json.loads(later)["version"] > first.version.hex()

    for rest in Transaction(), Transaction().get("a"), Transaction().put("a", "1"):
        late = client.transact(rest.if_before(2**64 - 1).if_before(entry.unix_ms - 60_000))
        assert (late.verdict, late.failed_index, late.version) == (Verdict.GUARD_FAILED, 1, b"")
    bounds = entry.unix_ms, 2**64 - 1
    stamped = [client.transact(Transaction().if_stamped_before(bound).put("a", "1")) for bound in bounds]
    assert [receipt.verdict for receipt in stamped] == [Verdict.GUARD_FAILED, Verdict.COMMITTED]


def test_an_id_is_restored_from_what_a_database_returns() -> None:
    id = RequestId.new("é")
    assert {RequestId("é", uuid) for uuid in (id.uuid, str(id.uuid), id.uuid.bytes)} == {id}
    with pytest.raises(ValueError, match="UUID"):
        RequestId("é", "order 17")
    assert id.row("l/") == id.row("l/", 0) < id.row("l/", 9) < id.row("l/", 16)
