"""A connection that is already open ends once the client's folder no longer has its server's authority."""

import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import grpc
import pytest

from cluster import Cluster, eventually
from drivers import Driver, clients


@pytest.fixture
def certs(secured: Cluster, tmp_path: Path) -> Path:
    return Path(shutil.copytree(str(secured.admin), tmp_path / "certs"))


def replace_authority(cluster: Cluster, certs: Path) -> None:
    new = certs.with_name("new")
    cluster.tessera(f"cert ca --dir {new}")
    cluster.tessera(f"cert admin alice --dir {new}")
    shutil.copytree(new / "alice", certs, dirs_exist_ok=True)


def test_no_client_believes_a_node_of_the_old_authority(
    secured: Cluster, certs: Path, stack: ExitStack, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("TESSERA_CERTS", str(certs))
    secured.tessera("put trusting 1000000")
    drivers = {
        name: stack.enter_context(closing(Driver([*command, secured.nodes["n1"]["addr"], "2000"])))
        for name, command in clients().items()
    }

    def is_served(name: str) -> bool:
        return drivers[name].ask("pay", "trusting", "trusted", "trusts", "-") == ["committed"]

    def served() -> list[bool]:
        with ThreadPoolExecutor(len(drivers)) as pool:
            return list(pool.map(is_served, drivers))

    eventually(lambda: all(served()))
    replace_authority(secured, certs)
    eventually(lambda: not any(served()))


def test_no_consumer_follows_a_feed_of_the_old_authority(
    secured: Cluster, certs: Path, stack: ExitStack
) -> None:
    streams: list[grpc.ServicerContext] = []

    def follow(request: bytes, context: grpc.ServicerContext) -> Iterator[bytes]:
        streams.append(context)
        while True:
            yield b""
            time.sleep(0.1)

    def followers() -> int:
        return sum(stream.is_active() for stream in streams)

    server = grpc.server(
        ThreadPoolExecutor(32),
        [
            grpc.method_handlers_generic_handler(
                "tessera.v1.Feed", {"Follow": grpc.unary_stream_rpc_method_handler(follow)}
            )
        ],
    )
    holder = secured.certify("feed old-feed --host 127.0.0.1")
    key, chain = [(holder / name).read_bytes() for name in ("tls.key", "tls.crt")]
    port = server.add_secure_port("127.0.0.1:0", grpc.ssl_server_credentials([(key, chain)]))
    server.start()
    stack.callback(server.stop, None)
    consumers = []
    for command in clients().values():
        words = [*map(str, command), f"127.0.0.1:{port}", "600000", str(certs), "", "0", "0", "1"]
        consumers.append(
            stack.enter_context(subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL))
        )
        stack.callback(consumers[-1].kill)

    eventually(lambda: followers() == len(consumers))
    replace_authority(secured, certs)
    eventually(lambda: followers() == 0)
    assert all(consumer.poll() is None for consumer in consumers)
