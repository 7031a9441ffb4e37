"""Each client finds its way back to a cluster that works, without being made anew."""

import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from itertools import count
from pathlib import Path

import pytest
from grpc import StatusCode
from relay import Relay

from cluster import PATIENCE, Cluster, eventually, free_ports
from drivers import NAMES, Command, Driver, clients
from nodes import Nodes
from proxy import Proxy
from tessera import Client, Error, RequestId

Ask = Callable[[str, str], dict[str, str]]
COMMITTED = dict.fromkeys(NAMES, "committed")


def start(stack: ExitStack, addresses: str, timeout: int = PATIENCE, inside: Command | None = None) -> Ask:
    """Returns a way to give all clients a verb and a UUID at once."""
    commands = ([*(inside or []), *it, addresses, str(1000 * timeout)] for it in clients().values())
    drivers = [stack.enter_context(closing(Driver(command))) for command in commands]

    def ask(verb: str, uuid: str) -> dict[str, str]:
        with ThreadPoolExecutor(len(drivers)) as threads:
            answers = threads.map(lambda it: it.ask(verb, "acct/a", "acct/b", "acct/c", uuid)[0], drivers)
        return dict(zip(clients(), answers, strict=True))

    return ask


@pytest.mark.parametrize(
    ("code", "is_advertised"),
    [(StatusCode.UNAVAILABLE, False), (StatusCode.ABORTED, False), (StatusCode.ABORTED, True)],
)
def test_a_balancer_has_led_to_a_node_that_is_then_cut_off(
    three: Cluster, stack: ExitStack, code: StatusCode, is_advertised: bool
) -> None:
    three.tessera("put acct/a 100")
    relay, port = Relay(three, stack), stack.enter_context(free_ports())
    first, second, _ = (("127.0.0.1", int(it.split(":")[1])) for it in relay.advertised.values())
    relay.advertised = {
        name: f"127.0.0.1:{port if is_advertised else port + number}"
        for number, name in enumerate(three.nodes, 1)
    }
    stack.enter_context(
        closing(Proxy(("127.0.0.1", port), (second if relay.cut_off else first for _ in count())))
    )
    ask = start(stack, f"127.0.0.1:{port}", timeout=PATIENCE // 2)
    assert ask("pay", "-") == COMMITTED
    relay.cut_off["n1"] = code
    assert ask("pay", "-") == COMMITTED


def test_a_new_certificate_is_taken_up_when_the_old_is_revoked(
    secured: Cluster, stack: ExitStack, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def is_refused(address: str) -> bool:
        try:
            Client(address, certs=old, timeout=1).close()
        except Error:
            return True
        return False

    secured.tessera("put acct/a 100")
    old, new = (secured.certify(f"read-write {name} --prefix acct/") for name in ("old", "new"))
    monkeypatch.setenv("TESSERA_CERTS", str(shutil.copytree(old, tmp_path / "certs")))
    ask = start(stack, secured.addresses)
    assert ask("pay", "-") == COMMITTED
    shutil.copytree(new, tmp_path / "certs", dirs_exist_ok=True)
    secured.tessera("cert revoke old")
    eventually(lambda: all(map(is_refused, secured.addresses.split(","))))
    assert [ask("pay", "-") for _ in range(5)] == [COMMITTED] * 5


def test_a_new_certificate_is_taken_up_after_the_old_was_denied(
    secured: Cluster, stack: ExitStack, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    secured.tessera("put acct/a 1000000")
    old, new = (secured.certify(f"read-write {name} --prefix acct/") for name in ("leaked", "fresh"))
    monkeypatch.setenv("TESSERA_CERTS", str(shutil.copytree(old, tmp_path / "certs")))
    ask = start(stack, secured.addresses, timeout=5)
    eventually(lambda: ask("pay", "-") == COMMITTED)
    secured.tessera("cert revoke leaked")
    # By then each client has connected again, to be denied.
    for _ in range(20):
        eventually(lambda: set(ask("pay", "-").values()) == {"rejected"})
    shutil.copytree(new, tmp_path / "certs", dirs_exist_ok=True)
    eventually(lambda: ask("pay", "-") == COMMITTED)


def test_names_are_looked_up_anew(tmp_path: Path, stack: ExitStack) -> None:
    nodes = Nodes(tmp_path, stack, by_name=True)
    nodes.tessera("put acct/a 100")
    # The JVM keeps a name's addresses for 30 s.
    ask = start(stack, ",".join(map(nodes.advertised, nodes.names)), timeout=20, inside=nodes.inside)
    assert ask("pay", "-") == COMMITTED
    for name, old in list(nodes.proxies.items()):
        old.cut()
        ask("pay", "-")
        nodes.readdress(name)
        old.close()
    assert ask("pay", "-") == COMMITTED


def test_questions_alone_make_a_client_follow_the_map(tmp_path: Path, stack: ExitStack) -> None:
    nodes, uuid = Nodes(tmp_path, stack, size=6), str(RequestId.new("acct/a").uuid)
    with Client(nodes.advertised("n1"), timeout=PATIENCE) as client:
        holders = client._cluster.routing.replicas_of(b"acct/a")
    ask, cancelled = start(stack, holders[0], timeout=PATIENCE // 2), dict.fromkeys(NAMES, "cancelled")
    assert ask("outcome", uuid) == cancelled
    for name in nodes.names:
        if nodes.advertised(name) in holders:
            nodes.tessera(f"node drain {name}")
            nodes.tessera(f"node remove {name}")
            nodes.kill(name)
    assert ask("outcome", uuid) == cancelled
