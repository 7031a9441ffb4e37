"""A snapshot that a client has closed, or never got, takes no place on any node, and only its own caller can close it."""

import asyncio
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import cache
from itertools import count
from threading import Event

import grpc
import pytest
from relay import Failure, Relay
from test_quotas import overdraw

from cluster import PATIENCE, RELEASE, Cluster, eventually, started
from drivers import NAMES, Driver, clients
from tessera import AsyncClient, Client, Rejected, Transaction
from tessera._snapshot import ask
from tessera._waiting import finish
from tessera._wire import tessera_pb2 as pb

# That one caller can take.
PLACES = 64
HOUR_MS = "3600000"
each_client = pytest.mark.parametrize("name", [name for name in NAMES if name != "batches"])


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with started("--nodes 3 --ranges 1") as cluster:
        cluster.tessera("put acct/1 100")
        yield cluster


@pytest.fixture
def relay(cluster: Cluster, stack: ExitStack) -> Relay:
    return Relay(cluster, stack)


def start(stack: ExitStack, name: str, addresses: str) -> Driver:
    return stack.enter_context(closing(Driver([*clients()[name], addresses, str(PATIENCE * 1000)])))


def free_places(relay: Relay) -> int:
    def open_one(_: int) -> bytes | None:
        with suppress(grpc.RpcError):
            return pb.OpenSnapshotResponse.FromString(relay.call_once("Snapshots/Open", b"")).snapshot
        return None

    with ThreadPoolExecutor(PLACES) as threads:
        names = list(filter(None, threads.map(open_one, range(PLACES))))
    for name in names:
        relay.call("Snapshots/Close", pb.CloseSnapshotRequest(snapshot=name).SerializeToString())
    return len(names)


def reject() -> None:
    raise Failure(grpc.StatusCode.OUT_OF_RANGE)


def lose_first_closings(relay: Relay) -> None:
    """They fail only after a while, so a closing gets through only if its client goes on for that long."""
    until = cache(lambda: time.monotonic() + 0.2)

    def lose() -> None:
        if (left := until() - time.monotonic()) > 0:
            time.sleep(left)
            raise Failure(grpc.StatusCode.UNAVAILABLE)

    relay.before_closing = lose


def expect_none_open(relay: Relay) -> None:
    eventually(lambda: free_places(relay) == PLACES)


@each_client
def test_openings_whose_answers_were_lost_are_closed_with_the_one_that_was_answered(
    relay: Relay, stack: ExitStack, name: str
) -> None:
    def lose_two() -> None:
        if next(answers) < 2:
            raise Failure(grpc.StatusCode.UNAVAILABLE)

    answers, relay.after_opening = count(), lose_two
    driver = start(stack, name, relay.addresses)
    assert driver.ask("snapshot-open", "books", "acct/", HOUR_MS, "-")[0] == "at"
    assert next(answers) >= 3
    assert driver.ask("snapshot-get", "books", "acct/1", "-", "-") == ["value", "100"]
    assert free_places(relay) < PLACES
    assert driver.ask("snapshot-close", "books", "-", "-", "-") == ["closed"]
    expect_none_open(relay)


@each_client
def test_an_opening_that_the_client_gives_up_is_closed(relay: Relay, stack: ExitStack, name: str) -> None:
    relay.after_opening = reject
    driver = start(stack, name, relay.addresses)
    assert driver.ask("snapshot-open", "books", "acct/", HOUR_MS, "-")[0] == "rejected"
    expect_none_open(relay)


@pytest.mark.parametrize("name", ["asyncio", "go", "java", "python"])
def test_an_opening_that_is_given_up_is_closed_before_its_client_is(
    relay: Relay, stack: ExitStack, name: str
) -> None:
    relay.after_opening = reject
    lose_first_closings(relay)
    driver = start(stack, name, relay.addresses)
    assert driver.ask("snapshot-open", "books", "acct/", HOUR_MS, "-")[0] == "rejected"
    assert driver.ask("snapshot-quit", "-", "-", "-", "-") == ["closed"]
    expect_none_open(relay)


@pytest.mark.parametrize("name", ["asyncio", "java"])
def test_a_closing_outlasts_the_cancelling_of_its_caller_and_the_end_of_its_client(
    relay: Relay, stack: ExitStack, name: str
) -> None:
    lose_first_closings(relay)
    driver = start(stack, name, relay.addresses)
    assert driver.ask("snapshot-open", "books", "acct/", HOUR_MS, "-")[0] == "at"
    assert driver.ask("snapshot-close", "books", "cancelled", "-", "-") == ["closed"]
    assert driver.ask("snapshot-quit", "-", "-", "-", "-") == ["closed"]
    expect_none_open(relay)


def test_the_event_loop_goes_on_while_its_client_waits_for_a_closing(relay: Relay) -> None:
    async def report() -> bool:
        async with await AsyncClient.connect(relay.addresses, timeout=PATIENCE) as client:
            with pytest.raises(Rejected):
                async with client.snapshot("acct/"):
                    pass
            asyncio.get_running_loop().call_soon(has_gone_on.set)
        return has_gone_on.is_set()

    has_gone_on = Event()
    relay.after_opening, relay.before_closing = reject, lambda: has_gone_on.wait(PATIENCE)
    assert asyncio.run(report())
    expect_none_open(relay)


def test_a_closing_needs_none_of_the_event_loops_threads(cluster: Cluster, relay: Relay) -> None:
    async def report() -> None:
        loop, is_over = asyncio.get_running_loop(), Event()
        async with await AsyncClient.connect(cluster.addresses, timeout=PATIENCE) as client:
            async with client.snapshot("acct/"):
                loop.set_default_executor(ThreadPoolExecutor(1))
                busy = loop.run_in_executor(None, is_over.wait, PATIENCE)
            is_over.set()
            assert await busy

    asyncio.run(report())
    expect_none_open(relay)


@each_client
def test_a_caller_that_is_over_its_quota_and_is_being_cancelled_closes_its_snapshot(
    cluster: Cluster, relay: Relay, stack: ExitStack, name: str
) -> None:
    driver = start(stack, name, cluster.addresses)
    assert driver.ask("snapshot-open", "books", "acct/", HOUR_MS, "-")[0] == "at"
    # Each name has another quota, so none inherits the last one's debt.
    cluster.tessera(f"quota set 127.0.0.1 --rows 1 --requests {1000 + NAMES.index(name)}")
    try:
        for node in cluster.nodes.values():
            overdraw(node["addr"])
        assert driver.ask("snapshot-close", "books", "cancelled", "-", "-") == ["closed"]
    finally:
        cluster.tessera("quota remove 127.0.0.1")
    expect_none_open(relay)


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM])
def test_the_command_closes_its_snapshot_when_it_is_told_to_stop(
    cluster: Cluster, relay: Relay, stack: ExitStack, ending: signal.Signals
) -> None:
    client = stack.enter_context(Client(cluster.addresses, timeout=PATIENCE))
    assert client.transact(Transaction().put("long/1", "x" * 500_000))
    line = [str(RELEASE / "tessera"), "scan", "--snapshot", "--prefix", "long/"]
    with subprocess.Popen(line, env=cluster.env, stdout=subprocess.PIPE) as scan:
        # The rest does not fit into the pipe, and is never read.
        assert scan.stdout and scan.stdout.read(1)
        scan.send_signal(ending)
        assert scan.wait(PATIENCE) == 1
    expect_none_open(relay)


def test_the_command_closes_a_snapshot_whose_opening_it_was_waiting_for(
    cluster: Cluster, relay: Relay
) -> None:
    def answer_after_the_signal() -> None:
        is_opened.set()
        is_stopped.wait(PATIENCE)
        time.sleep(0.2)

    is_opened, is_stopped, relay.after_opening = Event(), Event(), answer_after_the_signal
    lose_first_closings(relay)
    line = [str(RELEASE / "tessera"), "scan", "--snapshot", "--prefix", "acct/"]
    with subprocess.Popen(line, env=cluster.env | {"TESSERA_ADDR": relay.addresses}) as scan:
        assert is_opened.wait(PATIENCE)
        scan.terminate()
        is_stopped.set()
        assert scan.wait(PATIENCE) == 1
    expect_none_open(relay)


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="in docs/known-issues.md")
def test_the_snapshot_of_a_killed_program_ends(three: Cluster, stack: ExitStack) -> None:
    driver = start(stack, "python", three.addresses)
    assert driver.ask("snapshot-open", "books", "acct/", HOUR_MS, "-")[0] == "at"
    driver.close()
    time.sleep(5)
    if free_places(Relay(three, stack)) < PLACES:
        pytest.fail("it still has its place")


def test_a_name_lets_no_other_certificate_close_a_snapshot(secured: Cluster, stack: ExitStack) -> None:
    def connect(words: str) -> Client:
        return stack.enter_context(Client(secured.addresses, certs=secured.certify(words), timeout=PATIENCE))

    def close(client: Client, name: bytes) -> None:
        finish(ask(client, "Close", pb.CloseSnapshotRequest(snapshot=name), b"shop/"))

    payroll, shop = connect("read-write payroll --prefix salary/"), connect("read-only shop --prefix shop/")
    payroll.put("salary/1", "100")
    books = payroll.snapshot()
    name = books._reads._name
    forged = name.replace(b"\x07salary/", b"\x05shop/")
    assert forged != name
    for sent in name, forged:
        with pytest.raises(Rejected, match="another caller has opened"):
            close(shop, sent)
    assert books.get("salary/1")
    close(stack.enter_context(Client(secured.addresses, certs=secured.admin, timeout=PATIENCE)), name)
    with pytest.raises(Rejected, match="was closed"):
        books.get("salary/1")
