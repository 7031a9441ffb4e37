"""The Python client does its own TLS, in a proxy within the process."""

import base64
import os
import shutil
import socket
import sys
import time
from pathlib import Path
from typing import Any

import pytest

from cluster import PATIENCE, Cluster, run
from tessera import Client, NotApplied, Transaction, _tunnel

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


def test_a_forked_child_gets_a_proxy_of_its_own(secured: Cluster) -> None:
    run(sys.executable, "-c", FORKS, secured.addresses, str(secured.admin))
    assert secured.tessera("get n").strip() == "3"


def test_the_proxy_serves_nobody_without_a_secret(secured: Cluster) -> None:
    with Client(secured.addresses, certs=secured.admin, timeout=PATIENCE):
        for login in b"", b"Proxy-Authorization: Basic %s\r\n" % base64.b64encode(b"tessera:guess"):
            with socket.create_connection(("127.0.0.1", _tunnel._ports[os.getpid()]), PATIENCE) as caller:
                caller.sendall(b"CONNECT %s HTTP/1.0\r\n%s\r\n" % (_tunnel.TARGET.encode(), login))
                assert caller.recv(1) == b""


def test_a_node_of_another_authority_is_refused(secured: Cluster, tmp_path: Path) -> None:
    certs = shutil.copytree(str(secured.admin), tmp_path / "certs")
    request = (
        f"req -x509 -noenc -newkey ed25519 -keyout {tmp_path}/ca.key -out {certs}/ca.crt -subj /CN=other"
    )
    run("openssl", *request.split())
    with pytest.raises(NotApplied, match="certificate verify failed"):
        Client(secured.addresses, certs=certs, timeout=5)


def test_a_slow_lookup_serves_the_next_connection(secured: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    look_up = socket.getaddrinfo

    def slowly(host: str, port: int | None, *more: Any, **named: Any) -> Any:
        time.sleep(0 if port else 5)
        return look_up(host, port, *more, **named)

    monkeypatch.setattr(socket, "getaddrinfo", slowly)
    with Client(secured.addresses, certs=secured.admin, timeout=PATIENCE) as client:
        assert client.transact(Transaction().add("slow", 1)).committed
