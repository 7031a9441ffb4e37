"""The Python client checks a server's role itself, and has gRPC trust only the certificates that pass."""

import os
import random
import shutil
import socket
import ssl
import sys
import threading
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any

import pytest

from cluster import PATIENCE, Cluster, eventually, free_ports, run
from proxy import Address, Fault, Proxy
from tessera import Client, Feed, NotApplied, Transaction, _connection
from tessera._routing import Routing
from tessera._tls import Credentials, Pins

FORKS = """
import os, sys, tessera
def add():
    with tessera.Client(sys.argv[1], certs=sys.argv[2], timeout=120) as client:
        assert client.transact(tessera.Transaction().add("n", 1)).committed
add()
if not (child := os.fork()):
    add()
    os._exit(0)
assert os.waitpid(child, 0)[1] == 0
add()
"""


def test_large_requests_and_answers_pass_whole(secured: Cluster) -> None:
    values = {f"large/{number}": os.urandom(1 << 20) for number in range(3)}
    with Client(secured.addresses, certs=secured.admin, timeout=PATIENCE) as client:
        reads = Transaction()
        for key, value in values.items():
            assert client.transact(Transaction().put(key, value)).committed
            reads = reads.get(key)
        receipt = client.transact(reads)
        assert [entry and entry.value for entry in map(receipt.entry, range(3))] == [*values.values()]


def test_a_forked_child_connects_too(secured: Cluster) -> None:
    run(sys.executable, "-c", FORKS, secured.addresses, str(secured.admin))
    assert secured.tessera("get n").strip() == "3"


def test_a_connection_takes_one_file_and_no_thread_of_python(secured: Cluster, stack: ExitStack) -> None:
    def connect() -> None:
        stack.enter_context(Client(secured.nodes["n1"]["addr"], certs=secured.admin, timeout=PATIENCE))

    connect()
    files, threads = len(os.listdir("/proc/self/fd")), threading.active_count()
    for _ in range(50):
        connect()
    assert len(os.listdir("/proc/self/fd")) - files < 75 and threading.active_count() - threads < 25


def test_a_client_is_served_behind_a_balancer_and_after_the_nodes_renew(
    secured: Cluster, stack: ExitStack
) -> None:
    nodes = [("127.0.0.1", int(node["addr"].split(":")[1])) for node in secured.nodes.values()]
    for targets in nodes[:1], nodes[:2], (random.choice(nodes) for _ in count()):
        balancer = proxy_to(stack, targets)
        with Client("{}:{}".format(*balancer.address), certs=secured.admin, timeout=PATIENCE) as client:
            secured.certify("node n1 --host 127.0.0.1")
            renewed = (secured.folder / "certs/n1/tls.crt").read_text()
            eventually(partial(shows, secured.nodes["n1"]["http"], renewed))
            for _ in range(3):
                balancer.cut()
                # Without a map, only the balancer can be asked.
                client._cluster.routing = Routing()
                client._cluster.refresh()


def shows(address: str, certificate: str) -> bool:
    host, port = address.split(":")
    return ssl.get_server_certificate((host, int(port))).split() == certificate.split()


def test_a_node_of_another_authority_is_refused(secured: Cluster, tmp_path: Path) -> None:
    certs = shutil.copytree(str(secured.admin), tmp_path / "certs")
    request = (
        f"req -x509 -noenc -newkey ed25519 -keyout {tmp_path}/ca.key -out {certs}/ca.crt -subj /CN=other"
    )
    run("openssl", *request.split())
    with pytest.raises(NotApplied, match="certificate verify failed"):
        Client(secured.addresses, certs=certs, timeout=5)


def test_a_renewal_that_is_half_done_keeps_nobody_from_connecting(secured: Cluster, tmp_path: Path) -> None:
    certs = Path(shutil.copytree(str(secured.admin), tmp_path / "certs"))
    # A node refuses to serve the feed, which it can say only once the handshake has passed.
    feed = Feed(secured.addresses, certs=certs, timeout=0)

    def reaches_a_node() -> bool:
        with pytest.raises(NotApplied) as failure:
            next(iter(feed))
        return "no such call" in str(failure.value)

    eventually(reaches_a_node)
    with Client(secured.nodes["n1"]["addr"], certs=certs, timeout=PATIENCE) as client:
        shutil.copy(secured.certify("admin other") / "tls.key", certs)
        eventually(reaches_a_node)
        assert client.transact(Transaction().add("renewed", 1)).committed


def test_a_slow_lookup_serves_the_next_connection(secured: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    look_up = socket.getaddrinfo

    def slowly(host: str, port: int | None, *more: Any, **named: Any) -> Any:
        time.sleep(0 if port else 5)
        return look_up(host, port, *more, **named)

    monkeypatch.setattr(socket, "getaddrinfo", slowly)
    with Client(secured.addresses, certs=secured.admin, timeout=PATIENCE) as client:
        assert client.transact(Transaction().add("slow", 1)).committed


def test_a_call_leaves_a_frozen_node_behind_a_balancer_during_a_renewal(
    secured: Cluster, stack: ExitStack, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    # Otherwise gRPC's pings would end the call, but only after a call's usual timeout.
    options = tuple(it for it in _connection.CHANNEL_OPTIONS if it[0] != "grpc.keepalive_time_ms")
    monkeypatch.setattr(_connection, "CHANNEL_OPTIONS", options)
    certs, renewed = shutil.copytree(str(secured.admin), tmp_path / "certs"), secured.certify("admin renewed")
    node, is_frozen = first_node(secured), False
    frozen = proxy_to(stack, [node])
    balancer = proxy_to(stack, (node if is_frozen else frozen.address for _ in count()))
    client = stack.enter_context(Client("{}:{}".format(*balancer.address), certs=certs, timeout=PATIENCE))
    # Without a map, only the balancer can be asked.
    client._cluster.routing = Routing()
    monkeypatch.setattr(client._cluster, "follow", lambda: None)
    assert client.transact(Transaction().add("frozen", 1)).committed
    is_frozen = True
    # The balancer has chosen its next target already.
    socket.create_connection(balancer.address).close()
    frozen.set(Fault.SILENT)
    sent = balancer.request_bytes
    paying = stack.enter_context(ThreadPoolExecutor()).submit(client.transact, Transaction().add("frozen", 1))
    eventually(lambda: balancer.request_bytes > sent)
    shutil.copytree(renewed, certs, dirs_exist_ok=True)
    assert paying.result().committed
    assert secured.tessera("get frozen").strip() == "2"


def test_servers_need_no_new_meeting_until_the_authority_changes(
    secured: Cluster, stack: ExitStack, tmp_path: Path
) -> None:
    certs = Path(shutil.copytree(str(secured.admin), tmp_path / "certs"))
    balancer = proxy_to(stack, [first_node(secured)])
    pins = partial(Pins, "{}:{}".format(*balancer.address), Credentials(certs), "node")
    pins().learn()
    balancer.set(Fault.SILENT)
    shutil.copytree(secured.certify("admin renewed"), certs, dirs_exist_ok=True)
    pins().learn()
    secured.tessera(f"cert ca --dir {tmp_path}/other")
    shutil.copy(tmp_path / "other/ca.crt", certs)
    with pytest.raises(TimeoutError):
        pins().learn()


def first_node(cluster: Cluster) -> Address:
    return "127.0.0.1", int(cluster.nodes["n1"]["addr"].split(":")[1])


def proxy_to(stack: ExitStack, targets: Iterable[Address]) -> Proxy:
    return stack.enter_context(closing(Proxy(("127.0.0.1", stack.enter_context(free_ports())), targets)))
