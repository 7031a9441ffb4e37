"""A real cluster whose clients reach each node only through a proxy, which is at the address that the node advertises."""

import contextlib
import os
import signal
import subprocess
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import count
from pathlib import Path
from tempfile import TemporaryDirectory

import grpc

from cluster import PATIENCE, RELEASE, eventually, free_ports, run
from drivers import Command
from proxy import Address, Fault, Proxy
from tessera._wire import tessera_pb2 as pb

CHANNEL_OPTIONS = [("grpc.enable_http_proxy", 0), ("grpc.initial_reconnect_backoff_ms", 100)]
MOUNT_HOSTS = 'for file in hosts nsswitch.conf; do mount --bind "$0/$file" "/etc/$file"; done; exec "$@"'


def with_hosts(folder: Path) -> Command:
    """A command that begins so looks up names only in the folder's file `hosts`."""
    (folder / "nsswitch.conf").write_text("hosts: files\n")
    return [
        "unshare",
        "--mount",
        *(["--map-root-user"] if os.geteuid() else []),
        "sh",
        "-ec",
        MOUNT_HOSTS,
        folder,
    ]


class Nodes:
    def __init__(
        self, folder: Path, stack: contextlib.ExitStack, size: int = 3, by_name: bool = False
    ) -> None:
        """With `by_name` they advertise host names, which only the commands that begin with `inside` can look up."""
        self.names = [f"n{number + 1}" for number in range(size)]
        self._folder, self._stack, self._by_name = folder, stack, by_name
        self._port, self._hosts = stack.enter_context(free_ports()), count(2)
        anchors = stack.enter_context(TemporaryDirectory(prefix="tessera-test-", dir="/dev/shm"))
        self._env = {"TESSERA_ANCHORS": anchors, "PATH": os.environ["PATH"]}
        self.inside = with_hosts(folder) if by_name else []
        self.proxies: dict[str, Proxy] = {}
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        for name in self.names:
            self.readdress(name)
        for name in self.names:
            self.start(name)
        self.tessera("init --ranges 4")

    def advertised(self, name: str) -> str:
        host, port = self.proxies[name].address
        return f"{name}.tessera.test:{port}" if self._by_name else f"{host}:{port}"

    def proxy_to(self, *names: str) -> Proxy:
        """At an IP address that none has had."""
        address = f"127.0.0.{next(self._hosts)}", self._port + 30
        proxy = Proxy(address, [self._own(name) for name in names])
        return self._stack.enter_context(contextlib.closing(proxy))

    def readdress(self, name: str) -> None:
        """The old address goes silent. Unless it goes by name, the node advertises the new one from its next start."""
        old, self.proxies[name] = self.proxies.get(name), self.proxy_to(name)
        lines = (f"{proxy.address[0]} {name}.tessera.test\n" for name, proxy in self.proxies.items())
        (self._folder / "hosts").write_text("".join(lines))
        if old:
            old.set(Fault.SILENT)

    def start(self, name: str) -> None:
        peers = ",".join(f"{host}:{port + 1}" for host, port in map(self._own, self.names))
        line = f"serve --small --name {name} --listen {self._direct(name)} --join {peers}"
        place = ["--data-dir", str(self._folder / name), "--client-advertise", self.advertised(name)]
        with (self._folder / f"{name}.log").open("a") as log:
            command: Command = [*self.inside, RELEASE / "tessera", *line.split(), *place]
            self._processes[name] = subprocess.Popen(command, env=self._env, stdout=log, stderr=log)
        self._stack.callback(self.kill, name)

    def wait_until_serving(self, name: str) -> None:
        self.read(["acct/"], name)

    def kill(self, name: str, how: signal.Signals = signal.SIGKILL) -> None:
        self._processes[name].send_signal(how)
        self._processes[name].wait(PATIENCE)

    @contextlib.contextmanager
    def down(self, *names: str, how: signal.Signals = signal.SIGKILL) -> Iterator[None]:
        for name in names:
            self.kill(name, how)
        yield
        for name in names:
            self.start(name)
        for name in names:
            self.wait_until_serving(name)

    @contextlib.contextmanager
    def frozen(self, name: str) -> Iterator[None]:
        self._processes[name].send_signal(signal.SIGSTOP)
        yield
        self._processes[name].send_signal(signal.SIGCONT)

    def tessera(self, line: str) -> str:
        addresses = ",".join(map(self._direct, self.names))
        return run(
            *self.inside, RELEASE / "tessera", *line.split(), env=self._env | {"TESSERA_ADDR": addresses}
        )

    def read(self, keys: Sequence[str], name: str = "n1") -> list[bytes]:
        """Past the proxies, and with none of the clients that are on trial. An absent key is empty."""
        with grpc.insecure_channel(self._direct(name), CHANNEL_OPTIONS) as channel:
            transact: grpc.UnaryUnaryMultiCallable[bytes, bytes]
            transact = channel.unary_unary("/tessera.v1.Store/Transact")

            def some(keys: Sequence[str]) -> list[bytes] | None:
                gets = [pb.Operation(get=pb.Get(key=key.encode())) for key in keys]
                try:
                    answer = transact(pb.TransactRequest(operations=gets).SerializeToString(), timeout=10)
                except grpc.RpcError:
                    return None
                results = pb.TransactResponse.FromString(answer).results
                return [b"".join(entry.value for entry in result.entries) for result in results]

            pages = (keys[first : first + 500] for first in range(0, len(keys), 500))
            return [value for page in pages for value in eventually(partial(some, page))]

    def _own(self, name: str) -> Address:
        return "127.0.0.1", self._port + 3 * self.names.index(name)

    def _direct(self, name: str) -> str:
        return "{}:{}".format(*self._own(name))
