"""Each client asks the replicas in the order that a node gives it, and so stays in its region."""

from collections.abc import Iterator
from contextlib import ExitStack, closing
from threading import Event
from uuid import UUID

import pytest
from grpc import StatusCode
from relay import Relay

from cluster import PATIENCE, Cluster, eventually, started
from drivers import NAMES, Driver, clients
from tessera._wire import admin_pb2
from tessera._wire import tessera_pb2 as pb

PAYERS = [f"acct/{number * 10**7:08}" for number in range(1, 9)]


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with started("--nodes 6 --zones 6 --regions 3 --ranges 10") as cluster:
        for payer in PAYERS:
            cluster.tessera(f"put {payer} 1000000")
        yield cluster


def coordinators(cluster: Cluster, region: str) -> list[str]:
    """What a node says of each payer's range."""
    request = admin_pb2.RoutingRequest(region=region).SerializeToString()
    with ExitStack() as stack:
        told = admin_pb2.RoutingResponse.FromString(Relay(cluster, stack).call("Admin/Routing", request))
    firsts = {route.start.decode("latin-1"): told.nodes[route.replicas[0]].name for route in told.ranges}
    return [firsts[payer] for payer in PAYERS]


class Payments:
    """A client behind a relay, which notes the node that it asks first."""

    def __init__(self, name: str, relay: Relay, stack: ExitStack) -> None:
        self._first: dict[UUID, tuple[str, str]] = {}

        def note(node: str, request: pb.TransactRequest) -> pb.TransactResponse:
            self._first.setdefault(UUID(bytes=request.id.uuid), (request.id.home_key.decode(), node))
            return relay.pass_on(request)

        relay.rules[b"acct/"] = note
        self._driver = stack.enter_context(
            closing(Driver([*clients()[name], relay.addresses, str(1000 * PATIENCE)]))
        )

    def coordinators(self) -> list[str]:
        """Pays once from each payer."""
        self._first.clear()
        for payer in PAYERS:
            assert self._driver.ask("pay", payer, "payee", "counter", "-") == ["committed"]
        asked = dict(self._first.values())
        return [asked[payer] for payer in PAYERS]

    def settle_on(self, expected: list[str]) -> None:
        """A node that was late once is spared for a while."""
        eventually(lambda: self.coordinators() == expected)


def region_of(cluster: Cluster, node: str) -> str:
    return str(cluster.nodes[node]["zone"]).split("/")[0]


@pytest.mark.parametrize("name", NAMES)
def test_it_keeps_to_the_region_that_it_is_given_and_leaves_it_only_while_that_fails(
    cluster: Cluster, stack: ExitStack, monkeypatch: pytest.MonkeyPatch, name: str
) -> None:
    monkeypatch.setenv("TESSERA_REGION", "r2")
    relay, near = Relay(cluster, stack), coordinators(cluster, "r2")
    assert {region_of(cluster, node) for node in near} == {"r2"}
    payments = Payments(name, relay, stack)
    payments.settle_on(near)
    relay.cut_off = dict.fromkeys(near, StatusCode.UNAVAILABLE)
    assert "r2" not in {region_of(cluster, node) for node in payments.coordinators()}
    relay.cut_off = {}
    payments.settle_on(near)


@pytest.mark.parametrize("name", NAMES)
def test_it_finds_the_nearest_region_whichever_node_it_meets_first(
    cluster: Cluster, stack: ExitStack, name: str
) -> None:
    def keep_far_landmarks_waiting(node: str, request: admin_pb2.RoutingRequest) -> None:
        if request.known_epoch == 2**64 - 1 and region_of(cluster, node) != "r3":
            over.wait()

    relay, over = Relay(cluster, stack), Event()
    stack.callback(over.set)
    relay.before_routing = keep_far_landmarks_waiting
    Payments(name, relay, stack).settle_on(coordinators(cluster, "r3"))


@pytest.mark.parametrize("name", NAMES)
def test_it_follows_any_order_that_it_is_given(cluster: Cluster, stack: ExitStack, name: str) -> None:
    def youngest_first(response: admin_pb2.RoutingResponse) -> None:
        response.ClearField("landmarks")
        for route in response.ranges:
            route.replicas.sort(reverse=True)

    relay = Relay(cluster, stack)
    relay.after_routing = youngest_first
    replicas = {range["start"]: range["replicas"] for range in cluster.ranges()}
    Payments(name, relay, stack).settle_on([max(replicas[payer]) for payer in PAYERS])


@pytest.mark.parametrize("name", NAMES)
def test_it_spreads_its_calls_if_an_older_node_gives_no_order(
    cluster: Cluster, stack: ExitStack, name: str
) -> None:
    def as_before_ranking(response: admin_pb2.RoutingResponse) -> None:
        response.ClearField("landmarks")
        response.ClearField("ranked")
        for route in response.ranges:
            route.replicas.sort()

    relay = Relay(cluster, stack)
    relay.after_routing = as_before_ranking
    firsts = {range["start"]: range["replicas"][range["id"] % 3] for range in cluster.ranges()}
    Payments(name, relay, stack).settle_on([firsts[payer] for payer in PAYERS])
