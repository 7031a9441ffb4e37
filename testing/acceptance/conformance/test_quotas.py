"""A refusal for a quota applies nothing and names the quota, and every client sends the request again until there is room."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import grpc
import pytest

from cluster import PATIENCE, Cluster, eventually, started
from drivers import NAMES, Driver, clients
from nodes import CHANNEL_OPTIONS
from tessera._wire import tessera_pb2 as pb

REFUSALS = 'tessera_answers_total{kind="over_quota"}'


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with started("--nodes 3 --ranges 1") as cluster:
        yield cluster


def overdraw(address: str) -> None:
    """At a row a second, the node then refuses everything for a quarter of an hour."""
    gets = [pb.Operation(get=pb.Get(key=b"%d" % key)) for key in range(1000)]
    with grpc.insecure_channel(address, CHANNEL_OPTIONS) as channel:
        transact: grpc.UnaryUnaryMultiCallable[bytes, bytes]
        transact = channel.unary_unary("/tessera.v1.Store/Transact")

        def is_refused() -> bool:
            try:
                transact(pb.TransactRequest(operations=gets).SerializeToString(), timeout=PATIENCE)
            except grpc.RpcError as error:
                if "over its quota of 1 rows" in (error.details() or ""):
                    assert error.code() == grpc.StatusCode.RESOURCE_EXHAUSTED
                    assert "tessera-refused" in str(error.trailing_metadata())
                    return True
            return False

        eventually(is_refused)


@pytest.mark.parametrize("name", NAMES)
def test_a_payment_over_the_quota_is_not_applied_and_commits_once_when_there_is_room(
    cluster: Cluster, stack: ExitStack, name: str
) -> None:
    def refusals() -> float:
        return sum(cluster.metrics(node)[REFUSALS] for node in cluster.nodes)

    def pay(timeout_ms: int) -> list[str]:
        with closing(Driver([*clients()[name], cluster.addresses, str(timeout_ms)])) as driver:
            return driver.ask("pay", payer, payee, counter, "-")

    def is_told_why() -> bool:
        verdict, *cause = pay(1000)
        # A sending that is still unanswered at the deadline leaves the outcome unknown.
        assert verdict in ("not-applied", "unknown"), cause
        return verdict == "not-applied" and "127.0.0.1 is over its quota" in " ".join(cause)

    payer, payee, counter = (f"{name}/{key}" for key in ("payer", "payee", "counter"))
    cluster.tessera(f"put {payer} 5")
    # Each name has another quota, so none inherits the last one's debt.
    cluster.tessera(f"quota set 127.0.0.1 --rows 1 --requests {1000 + NAMES.index(name)}")
    for node in cluster.nodes.values():
        overdraw(node["addr"])
    eventually(is_told_why)

    earlier = refusals()
    payment = stack.enter_context(ThreadPoolExecutor()).submit(pay, PATIENCE * 1000)
    eventually(lambda: refusals() >= earlier + 3)
    assert not payment.done()
    cluster.tessera("quota remove 127.0.0.1")
    assert payment.result() == ["committed"]
    assert [cluster.tessera(f"get {key}").strip() for key in (payer, payee, counter)] == ["4", "1", "x"]
