"""A connection that is already open ends once the client's folder no longer has its server's authority."""

import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import grpc
import pytest

from cluster import eventually
from drivers import Driver, clients


@pytest.fixture
def certs(secured, tmp_path):
    return shutil.copytree(secured.admin, tmp_path / "certs")


def replace_authority(cluster, certs):
    new = certs.with_name("new")
    cluster.tessera(f"cert ca --dir {new}")
    cluster.tessera(f"cert admin alice --dir {new}")
    shutil.copytree(new / "alice", certs, dirs_exist_ok=True)


def test_no_client_believes_a_node_of_the_old_authority(secured, certs, stack, monkeypatch):
    monkeypatch.setenv("TESSERA_CERTS", str(certs))
    secured.tessera("put trusting 1000000")
    drivers = {
        name: stack.enter_context(closing(Driver([*command, secured.nodes["n1"]["addr"], "2000"])))
        for name, command in clients().items()
    }

    def is_served(name):
        return drivers[name].ask("pay", "trusting", "trusted", "trusts", "-") == ["committed"]

    def served():
        with ThreadPoolExecutor(len(drivers)) as pool:
            return list(pool.map(is_served, drivers))

    eventually(lambda: all(served()))
    replace_authority(secured, certs)
    eventually(lambda: not any(served()))


def test_no_consumer_follows_a_feed_of_the_old_authority(secured, certs, stack):
    streams = []

    def follow(request, context):
        streams.append(context)
        while True:
            yield b""
            time.sleep(0.1)

    def followers():
        return sum(stream.is_active() for stream in streams)

    calls = {"Follow": grpc.unary_stream_rpc_method_handler(follow)}
    server = grpc.server(
        ThreadPoolExecutor(32), [grpc.method_handlers_generic_handler("tessera.v1.Feed", calls)]
    )
    holder = secured.certify("feed old-feed --host 127.0.0.1")
    files = [(holder / name).read_bytes() for name in ("tls.key", "tls.crt")]
    port = server.add_secure_port("127.0.0.1:0", grpc.ssl_server_credentials([files]))
    server.start()
    stack.callback(server.stop, None)
    consumers = []
    for command in clients().values():
        words = [*command, f"127.0.0.1:{port}", "600000", certs, "", "0", "0", "1"]
        consumers.append(
            stack.enter_context(subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL))
        )
        stack.callback(consumers[-1].kill)

    eventually(lambda: followers() == len(consumers))
    replace_authority(secured, certs)
    eventually(lambda: followers() == 0)
    assert all(consumer.poll() is None for consumer in consumers)
