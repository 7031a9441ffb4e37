"""Clusters for tests: each in a folder and on ports of its own, and gone when its test ends."""

import contextlib
import json
import os
import signal
import socket
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, TypeVar

ROOT = Path(__file__).parents[2]
RELEASE = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "release"
# Only ends a test that would hang. Nothing here measures speed.
PATIENCE = 120

T = TypeVar("T")


def eventually(attempt: Callable[[], T | None]) -> T:
    deadline = time.monotonic() + PATIENCE
    while not (result := attempt()):
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.05)
    return result


def run(*command: str | Path, env: dict[str, str] | None = None, stdin: str = "") -> str:
    ended = subprocess.run(command, env=env, input=stdin, capture_output=True, text=True, timeout=PATIENCE)
    assert ended.returncode == 0, ended.stdout + ended.stderr
    return ended.stdout


@contextlib.contextmanager
def free_ports() -> Iterator[int]:
    """The first of 31. Holding the port after them keeps other tests away, the Rust ones too."""

    def is_free(port: int) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) != 0

    for first in range(20_000, 32_000, 32):
        try:
            claim = socket.create_server(("127.0.0.1", first + 31))
        except OSError:
            continue
        with claim:
            if all(map(is_free, range(first, first + 31))):
                yield first
                return
    raise AssertionError("there are no free ports")


class Cluster:
    def __init__(self, folder: Path, stack: contextlib.ExitStack, options: str) -> None:
        self.folder, self._stack = folder, stack
        anchors = stack.enter_context(TemporaryDirectory(prefix="tessera-test-", dir="/dev/shm"))
        self.env = {"TESSERA_DEV_DIR": str(folder), "TESSERA_ANCHORS": anchors}
        dev = self.spawn(f"dev --base-port {stack.enter_context(free_ports())} {options}")
        listing = folder / "cluster.json"
        eventually(lambda: listing.exists() or dev.poll() is not None)
        self.nodes: dict[str, Any] = {node["name"]: node for node in json.loads(listing.read_text())["nodes"]}
        self.addresses = self.env["TESSERA_ADDR"] = ",".join(node["addr"] for node in self.nodes.values())
        self.admin = folder / "certs/admin" if "--tls" in options else None
        if self.admin:
            self.env["TESSERA_CERTS"] = str(self.admin)

    def tessera(self, line: str) -> str:
        return run(RELEASE / "tessera", *line.split(), env=self.env)

    def spawn(self, line: str) -> subprocess.Popen[bytes]:
        """In the background, until the test ends."""
        process = subprocess.Popen(
            [RELEASE / "tessera", *line.split()], env=self.env, stdout=subprocess.DEVNULL
        )
        self._stack.callback(process.wait, PATIENCE)
        self._stack.callback(process.terminate)
        return process

    def kill(self, name: str) -> None:
        os.kill(self.nodes[name]["pid"], signal.SIGKILL)

    @contextlib.contextmanager
    def frozen(self, *names: str) -> Iterator[None]:
        pids = [self.nodes[name]["pid"] for name in names]
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            eventually(lambda: all(is_stopped(pid) for pid in pids))
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def ranges(self) -> list[Any]:
        return [
            range for range in json.loads(self.tessera("status --json"))["ranges"] if not range.get("system")
        ]

    def certify(self, arguments: str) -> Path:
        """Takes the role, the name and the prefixes."""
        self.tessera(f"cert {arguments} --dir {self.folder}/certs")
        return self.folder / "certs" / arguments.split()[1]

    def url(self, name: str) -> str:
        return f"{'https' if self.admin else 'http'}://{self.nodes[name]['http']}"

    def get(self, name: str, path: str, certs: Path | None = None) -> tuple[int, str]:
        context = ssl.create_default_context(cafile=self.admin / "ca.crt" if self.admin else None)
        if certs:
            context.load_cert_chain(certs / "tls.crt", certs / "tls.key")
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        try:
            with urllib.request.build_opener(*handlers).open(
                self.url(name) + path, timeout=PATIENCE
            ) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()

    def metrics(self, name: str) -> dict[str, float]:
        lines = self.get(name, "/metrics", self.admin)[1].splitlines()
        samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
        return {series: float(value) for series, value in samples}


def is_stopped(pid: int) -> bool:
    return all("T (stopped)" in status.read_text() for status in Path(f"/proc/{pid}/task").glob("*/status"))


@contextlib.contextmanager
def started(options: str) -> Iterator[Cluster]:
    """Takes options for `tessera dev`."""
    with TemporaryDirectory(prefix="tessera.") as folder, contextlib.ExitStack() as stack:
        yield Cluster(Path(folder), stack, options)
