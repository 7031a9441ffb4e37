"""Each client meets the same order of events, one in which some client has said something false about a payment."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from itertools import count, product
from threading import Event
from uuid import uuid4

import pytest
from grpc import StatusCode
from relay import Failure, Relay, Rule

from cluster import PATIENCE, Cluster, started
from drivers import NAMES, Driver, clients
from tessera import Client, RequestId, Transaction
from tessera._wire import tessera_pb2 as pb

saved_or_not = pytest.mark.parametrize("is_saved", [True, False], ids=["saved", "fresh"])


class Scene:
    """A new client, and two accounts of 5 that only it uses."""

    def __init__(self, cluster: Cluster, stack: ExitStack, name: str, timeout: int = PATIENCE) -> None:
        self.relay = Relay(cluster, stack)
        self.direct = stack.enter_context(Client(cluster.addresses, timeout=PATIENCE))
        self._prefix = f"acct/{uuid4().hex}/"
        self.payer, self.payee, self.counter = (self._prefix + key for key in ("payer", "payee", "counter"))
        self.direct.transact(Transaction().put(self.payer, "5").put(self.payee, "5"))
        self._uuid = str(RequestId.new(self.payer).uuid)
        command = [*clients()[name], self.relay.addresses, str(timeout * 1000)]
        self._driver = stack.enter_context(closing(Driver(command)))

    def rule(self, rule: Rule) -> None:
        self.relay.rules[self._prefix.encode()] = rule

    def ask(self, verb: str, is_saved: bool = True) -> str:
        return self.answer(verb, is_saved)[0]

    def answer(self, verb: str, is_saved: bool = True) -> list[str]:
        return self._driver.ask(verb, self.payer, self.payee, self.counter, self._uuid if is_saved else "-")

    def marks(self) -> bytes:
        return entry.value if (entry := self.direct.get(self.counter)) else b""

    def as_the_old_release(self, request: pb.TransactRequest) -> pb.TransactResponse:
        """Its decoder skips the field that it does not know."""
        for guard in request.guards:
            guard.ClearField("before_unix_ms")
        return self.relay.pass_on(request)


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with started("--nodes 3 --ranges 1") as cluster:
        yield cluster


@pytest.fixture(params=NAMES)
def scene(cluster: Cluster, stack: ExitStack, request: pytest.FixtureRequest) -> Scene:
    return Scene(cluster, stack, request.param)


def reads(request: pb.TransactRequest, key: str) -> bool:
    return [operation.get.key for operation in request.operations] == [key.encode()]


def test_a_node_of_an_old_release_is_passed_over(scene: Scene) -> None:
    assert scene.ask("pay-in-time") == "committed"
    asked: list[str] = []

    @scene.rule
    def the_first_node_is_old(node: str, request: pb.TransactRequest) -> pb.TransactResponse:
        asked.append(node)
        return scene.as_the_old_release(request) if node == asked[0] else scene.relay.pass_on(request)

    assert (scene.ask("pay-in-time"), scene.marks()) == ("committed", b"x")


@saved_or_not
@pytest.mark.parametrize("first_answer", ["late", "lost"])
@pytest.mark.parametrize("others", ["old", "finding fault"])
def test_a_refusal_does_not_speak_for_another_nodes_call(
    scene: Scene, is_saved: bool, first_answer: str, others: str
) -> None:
    asked: list[str] = []
    paid, refused = Event(), Event()

    @scene.rule
    def only_the_first_node_takes_it(node: str, request: pb.TransactRequest) -> pb.TransactResponse:
        asked.append(node)
        if node != asked[0]:
            paid.wait(PATIENCE)
            refused.set()
            if others == "old":
                return scene.as_the_old_release(request)
            raise Failure(StatusCode.INVALID_ARGUMENT, "malformed")
        response = scene.relay.pass_on(request)
        paid.set()
        if first_answer == "lost" and not refused.is_set():
            raise Failure(StatusCode.UNAVAILABLE)
        refused.wait(PATIENCE)
        time.sleep(0.1)
        return response

    assert scene.ask("pay-in-time", is_saved) in ("committed", "committed" if others == "old" else "unknown")
    assert refused.is_set() and scene.marks() == b"x"


@pytest.mark.parametrize("verbs", ["pay-unread read-then-pay", "read-then-pay pay-unread"])
def test_a_repeated_call_is_a_replay_whether_or_not_it_reads(scene: Scene, verbs: str) -> None:
    assert list(map(scene.ask, verbs.split())) == ["committed"] * 2 and scene.marks() == b"x"


def test_a_put_gives_its_row_a_lifetime(scene: Scene) -> None:
    assert scene.ask("keep") == "committed"
    entry = scene.direct.get(scene.counter)
    assert (
        entry and entry.value == b"x" and 3_600_000 < (entry.expires_unix_ms or 0) - entry.unix_ms < 7_200_000
    )


def test_copies_of_a_transaction_go_their_own_ways(scene: Scene) -> None:
    assert (scene.ask("pay-from-copy"), scene.marks()) == ("committed", b"x")


@saved_or_not
@pytest.mark.parametrize("verb", ["pay-if-equal", "pay-or-crash"])
def test_a_function_that_fails_on_reads_of_two_moments_runs_again(
    scene: Scene, verb: str, is_saved: bool
) -> None:
    interest = Transaction(RequestId.new(scene.payer)).add(scene.payer, 1).add(scene.payee, 1)

    @scene.rule
    def both_change_between_the_reads(_: str, request: pb.TransactRequest) -> pb.TransactResponse:
        if reads(request, scene.payee):
            scene.direct.transact(interest)
        return scene.relay.pass_on(request)

    assert (scene.ask(verb, is_saved), scene.marks()) == ("committed", b"x")
    assert scene.direct.transact(interest).replayed


def test_a_function_that_fails_on_reads_of_one_moment_cancels_its_id(scene: Scene) -> None:
    scene.direct.put(scene.payee, "6")
    assert [scene.ask("pay-if-equal"), scene.ask("pay")] == ["rejected", "cancelled"]


def lay_out_documents(scene: Scene, count: int, size: int) -> None:
    """What the `browse` verbs read. Those without a size stay absent."""
    scene.direct.put(scene.counter, str(count))
    for number in range(count if size else 0):
        scene.direct.put(f"{scene.counter}{number}", bytes(size))


@pytest.mark.parametrize(
    ("verb", "count", "size"),
    [("pay-if-equal", 1000, 0), ("pay-if-equal", 5, 900_000), ("pay-or-crash", 5, 900_000)],
)
def test_a_failure_on_more_reads_than_can_be_confirmed_is_not_passed_on(
    scene: Scene, verb: str, count: int, size: int
) -> None:
    lay_out_documents(scene, count, size)
    interest = Transaction(RequestId.new(scene.payer)).add(scene.payer, 1).add(scene.payee, 1)

    @scene.rule
    def both_change_between_the_reads(_: str, request: pb.TransactRequest) -> pb.TransactResponse:
        if reads(request, scene.payee):
            scene.direct.transact(interest)
        return scene.relay.pass_on(request)

    ending, *cause = scene.answer(f"browse-{verb}")
    assert ending == "rejected" and "they differ" not in " ".join(cause)
    assert scene.direct.transact(interest).replayed
    assert scene.ask("pay") == "cancelled"
    scene.direct.put(scene.payee, "7")
    assert "they differ" in " ".join(scene.answer("pay-if-equal", is_saved=False))


def test_a_repeated_call_is_a_replay_though_it_reads_too_much(scene: Scene) -> None:
    assert scene.ask("pay-if-equal") == "committed"
    lay_out_documents(scene, 5, 900_000)
    assert scene.ask("browse-pay-if-equal") == "committed"


@pytest.mark.parametrize("verb", ["pay-if-equal", "pay-or-crash", "open-or-look"])
@pytest.mark.parametrize("is_busy", [True, False], ids=["busy", "quiet"])
def test_a_repeated_call_is_a_replay_whatever_its_function_does(
    scene: Scene, verb: str, is_busy: bool
) -> None:
    assert scene.ask("pay-if-equal") == "committed"

    @scene.rule
    def every_premise_fails(_: str, request: pb.TransactRequest) -> pb.TransactResponse:
        if is_busy and request.guards:
            scene.direct.transact(Transaction().add(scene.payee, 1).put(scene.counter, "x"))
        return scene.relay.pass_on(request)

    # The driver says `rejected` of a receipt without results.
    assert scene.ask(verb) == ("rejected" if is_busy and verb == "open-or-look" else "committed")
    assert scene.marks() == b"x"


@pytest.mark.parametrize("id", ["saved", "fresh", "in doubt"])
def test_a_try_that_only_reads_has_its_results(scene: Scene, id: str) -> None:
    opening = Transaction(RequestId.new(scene.counter)).put(scene.counter, "o")
    writes, looks = count(), count()

    @scene.rule
    def the_write_is_stale_and_an_answer_is_lost(_: str, request: pb.TransactRequest) -> pb.TransactResponse:
        if is_write := len(request.operations) == 2:
            scene.direct.transact(opening)
        if is_write and id == "in doubt" and not next(writes):
            raise Failure(StatusCode.UNAVAILABLE)
        response = scene.relay.pass_on(request)
        if reads(request, scene.payer) and request.HasField("id") == (id == "saved") and not next(looks):
            scene.direct.transact(Transaction().put(scene.counter, "o"))
            raise Failure(StatusCode.UNAVAILABLE)
        return response

    assert (scene.ask("open-or-look", id == "saved"), scene.marks()) == ("committed", b"o")
    assert next(looks)


def test_a_read_whose_guard_has_just_come_true_has_its_results(scene: Scene) -> None:
    sendings = count()

    @scene.rule
    def it_is_opened_and_an_answer_is_lost(_: str, request: pb.TransactRequest) -> pb.TransactResponse:
        if request.HasField("id") and not next(sendings):
            scene.direct.transact(Transaction().put(scene.counter, "o"))
            scene.relay.pass_on(request)
            raise Failure(StatusCode.UNAVAILABLE)
        return scene.relay.pass_on(request)

    assert scene.ask("look-if-open") == "committed"


def test_one_deadline_covers_all_of_a_read_then_write(cluster: Cluster, stack: ExitStack) -> None:
    """The first read takes 9 s of 10, and then some request gets no answer. A new timeout for that would end at 19 s."""
    over = Event()

    def seconds_taken(scene: Scene, silent: str) -> float:
        assert scene.ask("pay", is_saved=False) == "committed"
        scene.relay.before_outcome, began = over.wait, time.monotonic()

        @scene.rule
        def slow_and_then_silent(_: str, request: pb.TransactRequest) -> pb.TransactResponse:
            is_silent = silent == "read" and reads(request, scene.payee)
            over.wait(PATIENCE if is_silent else began + 9 - time.monotonic())
            return scene.relay.pass_on(request)

        assert scene.ask("pay-if-equal") == "unknown"
        return time.monotonic() - began

    scenes = {
        case: Scene(cluster, stack, case[0], timeout=10) for case in product(NAMES, ["read", "outcome"])
    }
    stack.callback(over.set)
    with ThreadPoolExecutor(len(scenes)) as threads:
        calls = {case: threads.submit(seconds_taken, scene, case[1]) for case, scene in scenes.items()}
    assert not {case: call.result() for case, call in calls.items() if call.result() > 17}
