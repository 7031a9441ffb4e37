"""No client sends anything to a server whose certificate is of the right authority, but of another role or host."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import grpc
import pytest

from cluster import Cluster, eventually, free_ports, run
from drivers import NAMES, Driver, clients
from nodes import with_hosts
from proxy import Address, Proxy


def certify(cluster: Cluster, role: str, folder: Path, host: str = "IP:127.0.0.1") -> list[bytes]:
    """As a company's authority would, which lets any role serve. Returns the key and the certificate."""
    certs = cluster.folder / "certs"
    request = f"""req -x509 -CA {certs}/ca.crt -CAkey {certs}/ca.key -noenc -newkey rsa:2048
        -keyout {folder}/tls.key -out {folder}/tls.crt -subj /OU={role}/CN=stand-in
        -addext basicConstraints=CA:FALSE -addext extendedKeyUsage=serverAuth -addext subjectAltName={host}"""
    run("openssl", *request.split())
    return [(folder / name).read_bytes() for name in ("tls.key", "tls.crt")]


class StandIn(grpc.GenericRpcHandler):
    """Notes which calls it gets, and answers none."""

    def __init__(self, stack: ExitStack, key: bytes, chain: bytes) -> None:
        self.calls: list[str] = []
        self.connections = 0
        server = grpc.server(ThreadPoolExecutor(2), [self])
        self._port = server.add_secure_port("127.0.0.1:0", grpc.ssl_server_credentials([(key, chain)]))
        server.start()
        stack.callback(server.stop, None)
        port = stack.enter_context(free_ports())
        stack.enter_context(closing(Proxy(("127.0.0.1", port), self._count_connections())))
        self.address = f"127.0.0.1:{port}"

    def service(self, details: grpc.HandlerCallDetails) -> None:
        self.calls.append(details.method)

    def _count_connections(self) -> Iterator[Address]:
        while True:
            self.connections += 1
            yield "127.0.0.1", self._port


@pytest.mark.parametrize("name", NAMES)
@pytest.mark.parametrize(
    ("follows", "role", "is_taken"),
    [(False, "node", True), (False, "feed", False), (True, "feed", True), (True, "read-only", False)],
)
def test_a_server_must_have_its_role(
    secured: Cluster,
    stack: ExitStack,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    name: str,
    follows: bool,
    role: str,
    is_taken: bool,
) -> None:
    server = StandIn(stack, *certify(secured, role, tmp_path))
    monkeypatch.setenv("TESSERA_CERTS", str(secured.admin))
    feed = [str(secured.admin), "", "0", "0", "1"] if follows else []
    stack.enter_context(closing(Driver([*clients()[name], server.address, "600000", *feed])))
    eventually(lambda: server.calls or server.connections > 5)
    assert bool(server.calls) == is_taken


@pytest.mark.parametrize(
    ("host", "certified", "is_taken"),
    [
        ("db1.tessera.test", "DNS:*.tessera.test", True),
        ("db_1.tessera.test", "DNS:*.tessera.test", True),
        ("db_1.tessera.test", "DNS:DB_1.tessera.test", True),
        ("a.db1.tessera.test", "DNS:*.tessera.test,DNS:db1.tessera.test,IP:127.0.0.1", False),
        ("a.db_1.tessera.test", "DNS:*.tessera.test,DNS:db_1.tessera.test,IP:127.0.0.1", False),
        ("db_1", "DNS:db_2,DNS:db-1,IP:127.0.0.1", False),
    ],
)
def test_a_server_must_have_the_name_that_was_dialled(
    secured: Cluster,
    stack: ExitStack,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    host: str,
    certified: str,
    is_taken: bool,
) -> None:
    files = certify(secured, "node", tmp_path, certified)
    (tmp_path / "hosts").write_text(f"127.0.0.1 {host}\n")
    monkeypatch.setenv("TESSERA_CERTS", str(secured.admin))
    servers, inside = {name: StandIn(stack, *files) for name in NAMES}, with_hosts(tmp_path)
    for name, server in servers.items():
        address = server.address.replace("127.0.0.1", host)
        stack.enter_context(closing(Driver([*inside, *clients()[name], address, "600000"])))
    eventually(lambda: all(server.calls or server.connections > 5 for server in servers.values()))
    assert {name: bool(server.calls) for name, server in servers.items()} == dict.fromkeys(NAMES, is_taken)
