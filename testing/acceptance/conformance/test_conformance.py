"""All clients pay at once through the same faults. None may pay twice, call a paid payment unpaid, or stop paying."""

import json
import signal
from collections.abc import Iterable
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from cluster import eventually
from drivers import Command, broken_client, clients
from nodes import Nodes
from payments import Payments
from proxy import Fault, Proxy


def pay(nodes: Nodes, stack: ExitStack, through: dict[str, Command] | None = None) -> Payments:
    return Payments(nodes, stack, through or clients(), ",".join(map(nodes.advertised, nodes.names)))


def outage(fault: Fault, proxies: Iterable[Proxy], payments: Payments, cut: bool) -> set[str]:
    """Lasts until the hasty calls have failed. Returns the clients that had by then paid without knowing it."""
    for proxy in proxies:
        proxy.set(fault)
    payments.time_out()
    unaware = payments.in_the_dark()
    for proxy in proxies:
        proxy.set(Fault.NONE)
        if cut:
            proxy.cut()
    payments.go_on()
    return unaware


def lose_answers(proxies: Iterable[Proxy], payments: Payments) -> None:
    """Until every client has lost the answer to a payment that was applied."""
    spared = set(payments.clients)

    def strike() -> bool:
        spared.difference_update(outage(Fault.ANSWERS_LOST, proxies, payments, cut=True))
        return not spared

    eventually(strike)


def lose_answers_and_delay_requests(nodes: Nodes, payments: Payments) -> None:
    for cut in True, False:
        lose_answers(nodes.proxies.values(), payments)
        outage(Fault.REQUESTS_HELD, nodes.proxies.values(), payments, cut)


def test_kills(tmp_path: Path, stack: ExitStack) -> None:
    payments = pay(nodes := Nodes(tmp_path, stack), stack)
    for fault, name in (
        (nodes.down, "n1"),
        (nodes.frozen, "n2"),
        (partial(nodes.down, how=signal.SIGTERM), "n3"),
    ):
        with fault(name):
            payments.go_on()
        payments.go_on()
    for names in nodes.names[1:], nodes.names:
        with nodes.down(*names):
            payments.time_out()
        payments.go_on()
    assert not payments.audit()


def test_moves(tmp_path: Path, stack: ExitStack) -> None:
    nodes = Nodes(tmp_path, stack, size=4)
    payments = Payments(nodes, stack, clients(), nodes.advertised("n4"))
    first = json.loads(nodes.tessera("status --json"))["ranges"][0]["id"]
    for change in "range split acct/30000000/2", f"range merge {first}", "node drain n4", "node remove n4":
        nodes.tessera(change)
        payments.go_on()
    nodes.kill("n4")
    assert not payments.audit()


def test_lost_answers_and_late_requests(tmp_path: Path, stack: ExitStack) -> None:
    payments = pay(nodes := Nodes(tmp_path, stack), stack)
    lose_answers_and_delay_requests(nodes, payments)
    assert not payments.audit()


def test_a_balancer(tmp_path: Path, stack: ExitStack) -> None:
    nodes = Nodes(tmp_path, stack)
    # Firewalls of both kinds.
    nodes.proxies["n1"].close()
    nodes.proxies["n2"].set(Fault.SILENT)
    nodes.proxies["n3"].set(Fault.SILENT)
    balancer = nodes.proxy_to(*nodes.names)
    payments = Payments(nodes, stack, clients(), "{}:{}".format(*balancer.address))
    lose_answers([balancer], payments)
    with nodes.down("n2"):
        payments.go_on()
    with nodes.frozen("n3"):
        payments.go_on()
    assert not payments.audit()


def test_nodes_that_return_at_new_addresses(tmp_path: Path, stack: ExitStack) -> None:
    payments = pay(nodes := Nodes(tmp_path, stack), stack)

    def is_in_the_map(address: str) -> bool:
        return address in nodes.tessera("status --json")

    for name in nodes.names:
        with nodes.down(name):
            nodes.readdress(name)
        eventually(partial(is_in_the_map, nodes.advertised(name)))
        payments.go_on()
    assert not payments.audit()


def test_names_that_pass_to_new_addresses(tmp_path: Path, stack: ExitStack) -> None:
    payments = pay(nodes := Nodes(tmp_path, stack, by_name=True), stack)
    for name in nodes.names:
        nodes.readdress(name)
    assert not payments.audit()


def test_the_audit_catches_clients_that_are_wrong(tmp_path: Path, stack: ExitStack) -> None:
    new_id = "c.failures++; if c.id != nil && c.body != nil { c.body = slices.Clone(c.body); c.body[1+c.body[1]]++ }"
    no_doubt = "inDoubt := c.id != nil && (c.inDoubt || c.mayHaveRun)", "inDoubt := c.id != nil && c.inDoubt"
    broken = {
        # The request begins with its id, which ends with the UUID.
        "forgetful": broken_client(tmp_path / "forgetful", "call.go", "c.failures++", new_id),
        "rash": broken_client(tmp_path / "rash", "call.go", *no_doubt),
    }
    payments = pay(nodes := Nodes(tmp_path, stack), stack, broken)
    lose_answers_and_delay_requests(nodes, payments)
    found = payments.audit().keys()
    assert found >= {("patient forgetful", "paid twice"), ("hasty rash", "called a paid payment unpaid")}
