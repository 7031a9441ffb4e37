"""Runs programs among the files of a package or an image, where they see nothing of this machine's."""

import atexit
import contextlib
import functools
import json
import os
import shlex
import shutil
import ssl
import subprocess
from collections.abc import Sequence
from http.client import HTTPSConnection
from pathlib import Path
from tempfile import TemporaryDirectory, mkdtemp

from cluster import PATIENCE, RELEASE, ROOT, run

AUDIT = "bench transfer --any-cluster --accounts 1000 --clients 8 --seconds 1 --timeout 60 --json"


@functools.cache
def dist() -> Path:
    """What `make dist` makes, but of the ordinary build."""
    folder = Path(mkdtemp(prefix="tessera."))
    atexit.register(shutil.rmtree, folder)
    run(ROOT / "scripts/dist", RELEASE / "tessera", folder)
    return folder


def made(pattern: str) -> Path:
    (file,) = dist().glob(pattern)
    return file


def inside(root: Path, mounts: dict[str, Path], user: int, env: dict[str, str]) -> list[str]:
    """Begins a command. Without root's privileges the user is only mapped, and so owns every file."""
    steps = []
    for place, source in {"/dev": Path("/dev"), "/proc": Path("/proc"), **mounts}.items():
        target = root / place.lstrip("/")
        if source.is_dir():
            target.mkdir(parents=True, exist_ok=True)
        else:
            target.touch()
        steps.append(shlex.join(["mount", "--rbind", str(source), str(target)]))
    apart, become = ["--mount"], [f"--setuid={user}", f"--setgid={user}"]
    if os.geteuid():
        apart, become = ["--mount", "--map-root-user"], [f"--map-user={user}", f"--map-group={user}"]
    mount = ["unshare", *apart, "sh", "-ec", "; ".join([*steps, 'exec "$@"']), "inside"]
    variables = [f"{name}={value}" for name, value in env.items()]
    return [*mount, "env", "-i", *variables, "/usr/bin/unshare", f"--root={root}", *become]


def give(path: Path, user: int, group: int) -> None:
    if not os.geteuid():
        run("chown", "--recursive", f"{user}:{group}", path)


def assert_audited(output: str) -> None:
    report = json.loads(output)
    assert (report["audit"], report["errors"]) == ("ok", 0)
    assert report["committed_per_second"] > 0


class Site:
    """What the machines of one test share: an authority, host names on loopback, and an end for their processes."""

    def __init__(self, stack: contextlib.ExitStack) -> None:
        self.stack = stack
        self.disk = Path(stack.enter_context(TemporaryDirectory(prefix="tessera.")))
        self.memory = Path(stack.enter_context(TemporaryDirectory(prefix="tessera-test-", dir="/dev/shm")))
        self.hosts = self.disk / "hosts"
        self.hosts.touch()
        self._addresses: dict[str, str] = {}
        run(RELEASE / "tessera", "cert", "ca", "--dir", self.disk / "certs")

    def address(self, host: str) -> str:
        if host not in self._addresses:
            self._addresses[host] = f"127.0.74.{len(self._addresses) + 1}"
            self.publish(host, self._addresses[host])
        return self._addresses[host]

    def publish(self, host: str, address: str) -> None:
        with self.hosts.open("a") as file:
            print(address, host, file=file)

    def certify(self, role: str, name: str, *flags: str) -> Path:
        run(RELEASE / "tessera", "cert", role, name, *flags, "--dir", self.disk / "certs")
        return self.disk / "certs" / name

    def spawn(self, command: Sequence[str]) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(command)
        self.stack.callback(process.wait, PATIENCE)
        self.stack.callback(process.kill)
        return process

    def answers(self, host: str, path: str, port: int = 7403) -> bool:
        """Like a kubelet's probe, this shows no certificate and goes by the IP address."""
        context = ssl.create_default_context(cafile=self.disk / "certs/ca.crt")
        context.check_hostname = False
        connection = HTTPSConnection(self.address(host), port, context=context, timeout=PATIENCE)
        with contextlib.closing(connection), contextlib.suppress(OSError):
            connection.request("GET", path)
            return connection.getresponse().status == 200
        return False
