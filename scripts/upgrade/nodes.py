"""A cluster on this machine, each of whose nodes may run another release."""

import json
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

PATIENCE_SECONDS = 60


def wait_until(what: str, is_so: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not is_so():
        if time.monotonic() > deadline:
            sys.exit(f"gave up waiting until {what}")
        time.sleep(0.1)


class Cluster:
    def __init__(self, folder: Path, anchors: str, command: Path, size: int, first_port: int) -> None:
        self.folder = folder
        self.command = command
        self.ports = {f"n{number + 1}": first_port + 3 * number for number in range(size)}
        self.flags: list[str] = []
        # Of the nodes that need their own.
        self.environments: dict[str, dict[str, str]] = {}
        self._anchors = anchors
        self._nodes: dict[str, subprocess.Popen[str]] = {}
        self._commands: list[subprocess.Popen[str]] = []

    def start(self, name: str, binary: Path) -> subprocess.Popen[str]:
        seeds = ",".join(f"127.0.0.1:{port + 1}" for port in self.ports.values())
        line = f"serve --name {name} --data-dir {name} --listen 127.0.0.1:{self.ports[name]} --join {seeds}"
        words = [str(binary), *line.split(), "--anchors", self._anchors, *self.flags, *self._certs(name)]
        with open(self.folder / f"{name}.log", "a") as log:
            self._nodes[name] = subprocess.Popen(
                words, cwd=self.folder, env=self.environments.get(name), stderr=log, text=True
            )
        return self._nodes[name]

    def send(self, name: str, number: signal.Signals) -> None:
        self._nodes[name].send_signal(number)

    def stop(self, name: str) -> None:
        self._nodes[name].terminate()
        self._nodes[name].wait(PATIENCE_SECONDS)

    def crash(self, name: str) -> None:
        self._nodes[name].kill()
        self._nodes[name].wait()

    def kill(self) -> None:
        processes = [*self._nodes.values(), *self._commands]
        for process in processes:
            process.send_signal(signal.SIGKILL)
        for process in processes:
            process.wait()

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text()

    def spawn(self, line: str, *words: str) -> subprocess.Popen[str]:
        addresses = ",".join(f"127.0.0.1:{port}" for port in self.ports.values())
        command = [str(self.command), *line.split(), *words, "--addr", addresses, *self._certs("admin")]
        with open(self.folder / "commands.log", "a") as log:
            process = subprocess.Popen(
                command, cwd=self.folder, stdout=subprocess.PIPE, stderr=log, text=True
            )
        self._commands.append(process)
        return process

    def run(self, line: str, *words: str, code: int = 0) -> str:
        process = self.spawn(line, *words)
        output, _ = process.communicate(timeout=PATIENCE_SECONDS)
        if process.returncode != code:
            sys.exit(f"`tessera {line}` ended with {process.returncode}, and not {code}")
        return output

    def status(self) -> Any:
        return json.loads(self.run("status --json --probe"))

    def await_ready(self, name: str) -> None:
        def is_ready() -> bool:
            return any((node["name"], node["health"]) == (name, "serving") for node in self.status()["nodes"])

        wait_until(f"{name} has caught up", is_ready)

    def _certs(self, holder: str) -> list[str]:
        return ["--certs", f"certs/{holder}"] if (self.folder / "certs" / holder).exists() else []


@contextmanager
def temporary_cluster(command: Path, size: int, first_port: int) -> Iterator[Cluster]:
    """No node runs yet. After a failure the folder is kept."""
    folder = Path(tempfile.mkdtemp(prefix="tessera-upgrade-"))
    with tempfile.TemporaryDirectory(dir="/dev/shm") as anchors:
        cluster = Cluster(folder, anchors, command, size, first_port)
        try:
            yield cluster
        except BaseException:
            print(f"The logs and data are in {folder}", file=sys.stderr)
            raise
        finally:
            cluster.kill()
    shutil.rmtree(folder)
