"""Nodes, each as on a machine of its own, whose links can be cut, whose rows can be wrong, and whose ranges can be lost."""

import base64
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import grpc

from groups import in_group
from relayed_nodes import Relay
from secure_cluster import SecureCluster
from small_cluster import CHANNEL, Cluster, NotStaged, need, until, verdict
from tessera import Client
from tessera._wire import tessera_pb2 as pb
from watched_cluster import BEGAN, WatchedCluster, say
from wrong_tables import spoil

# How far a relay's port lies from its node's first.
RELAY = 1001
Story = Callable[[], tuple[bool, str]]


def until_staged(story: Story) -> Story:
    """A story that must win a race to stage its fault begins anew if it has lost it. A verdict always stands."""

    def again() -> tuple[bool, str]:
        while time.monotonic() - BEGAN < 150:
            try:
                return story()
            except NotStaged as error:
                say("not staged:", error)
                Cluster.all[-1].close()
        return story()

    return again


def nft(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def start_bucket(delay: float = 0) -> subprocess.Popen[bytes]:
    """A local S3 server on port 10999, with the bucket `backups`. Whatever starts from now on reaches it through a relay."""
    os.makedirs(f"{(root := tempfile.mkdtemp())}/backups")
    Relay(10998, 10999).delay = delay
    os.environ.update(AWS_ACCESS_KEY_ID="made-up", AWS_SECRET_ACCESS_KEY="made-up-too", AWS_REGION="here")
    os.environ.update(AWS_ENDPOINT_URL="http://127.0.0.1:10998", AWS_ALLOW_HTTP="true")
    words = [
        "--host",
        "127.0.0.1",
        "--port",
        "10999",
        "--access-key",
        "made-up",
        "--secret-key",
        "made-up-too",
    ]
    return subprocess.Popen(["s3s-fs", *words, root], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def add(key: str, delta: int, quiet: bool = False) -> dict[str, Any]:
    return {"add": {"key": key.encode(), "delta": delta, "quiet": quiet}}


def told(call: grpc.Future) -> str:
    """The verdict, or the name of the error."""
    return call.code().name if call.exception() else verdict(call.result())


class FaultyCluster(WatchedCluster):
    """The nodes in `far` hear their peers through relays, which `delay` slows."""

    def __init__(
        self,
        count: int,
        zones: str = "a",
        flags: Sequence[str] = (),
        far: str = "",
        archive: str | None = None,
        small: bool = True,
    ) -> None:
        self.relays: dict[str, Relay | None] = dict.fromkeys(far.split())
        super().__init__(count, flags, zones, small=small, archive=archive)
        self.report_file = self.folder / "report.json"

    def close(self) -> None:
        self.heal()
        super().close()

    def anchors(self, node: str) -> Path:
        """In memory, so a reboot empties it."""
        return Path("/dev/shm") / self.folder.name / node

    def wrapper(self, node: str) -> list[str]:
        port = self.ports[node]
        words = [*in_group(port), "env", f"TESSERA_ANCHORS={self.anchors(node)}"]
        if node in self.relays:
            self.relays[node] = self.relays[node] or Relay(port + RELAY, port + 1)
            words.append(f"TESSERA_PEER_ADVERTISE=127.0.0.1:{port + RELAY}")
        return words

    def delay(self, seconds: float) -> None:
        for relay in self.relays.values():
            relay.delay = seconds

    @contextlib.contextmanager
    def archive_away(self) -> Iterator[None]:
        archive, away = self.folder / "archive", self.folder / "away"
        archive.rename(away)
        archive.touch()
        yield
        archive.unlink()
        away.rename(archive)

    def outage(self, seconds: int) -> None:
        """All nodes are off for so long, after which the horizon lags."""
        self.kill(*self.ports)
        time.sleep(seconds)
        self.start(*self.ports, wait=False)
        self.await_ready(*self.ports)

    def freeze(self, *nodes: str) -> None:
        self.signal(signal.SIGSTOP, *nodes)

    def wake(self, *nodes: str) -> None:
        self.signal(signal.SIGCONT, *nodes)

    def cut(self, ones: str, others: str) -> None:
        """No packet passes between these nodes and those. Clients and the archive still reach all."""
        pairs = [(self.ports[one], self.ports[other]) for one in ones.split() for other in others.split()]
        self.filter(
            *(
                f"meta skgid {a} tcp dport {{ {b + 1}, {b + RELAY} }} drop;"
                for pair in pairs
                for a, b in (pair, pair[::-1])
            )
        )

    def filter(self, *rules: str) -> None:
        nft(f"table ip story {{ chain out {{ type filter hook output priority 0; {' '.join(rules)} }}; }}")

    def heal(self) -> None:
        nft("table ip story; delete table ip story")

    def send(self, node: str, request: pb.TransactRequest, timeout: float = 120) -> grpc.Future:
        return self.begin(node, "Store/Transact", request, pb.TransactResponse, timeout)

    def read(self, node: str, key: str, seconds: float = 0) -> int | bytes | str | None:
        """The number in a key, its bytes if they are none, None if it is absent, or the name of the last error."""
        request = pb.TransactRequest(operations=[{"get": {"key": key.encode()}}])
        end = time.monotonic() + seconds
        while type(answer := self.transact(node, request)) is str:
            if time.monotonic() > end:
                return answer
            time.sleep(0.2)
        values = (entry.value for entry in answer.results[0].entries)
        return next((int(it) if it.lstrip(b"-").isdigit() else it for it in values), None)

    def balances(self, node: str, *keys: str) -> list[int | bytes | str | None]:
        return [self.read(node, key, 10) for key in keys]

    def alarms(self) -> list[str]:
        return [line.strip() for line in self.status().splitlines() if "ALARM" in line]

    def await_copy(self, node: str) -> None:
        need(until(30, lambda: self.count(node, "copy_installed")), f"{node} takes no copy")

    def falsify(self, node: str, key: str, wrong: str | None, forged: bool = False) -> None:
        """`wrong` has the length of the right value, and None makes the row a deletion. A forged row's seal matches it."""
        self.stop(node)
        how = ("type",) if wrong is None else ("value", wrong.encode())
        need(spoil(self.folder / node, key.encode(), *how), f"no table of {node} has {key}")
        if forged:
            (self.folder / node / "current/store/drained/seals").unlink(missing_ok=True)
        self.start(node)
        time.sleep(1)

    def try_to(self, *words: object, timeout: int = 150) -> subprocess.CompletedProcess[str]:
        done = self.run(*words, timeout=timeout)
        say("tessera", *words[:3], "ends with", done.returncode, (done.stdout + done.stderr)[-400:])
        return done

    def give_up(self, lost: str, timeout: int = 150) -> dict[str, Any] | None:
        """The report of `range recover --lost`, unless that fails."""
        done = self.try_to("range", "recover", "--lost", lost, "--report", self.report_file, timeout=timeout)
        return None if done.returncode else json.loads(self.report_file.read_text())

    def accept(self, report: dict[str, Any], timeout: int = 150) -> bool:
        return not self.try_to("range", "recover", "--accept", report["hash"], timeout=timeout).returncode

    def recover(self, lost: str) -> dict[str, Any]:
        report = need(self.give_up(lost), "there is no report")
        need(self.accept(report), "the report is not accepted")
        return report

    def export(self, *words: object) -> dict[str, bytes] | None:
        """The archive's rows, unless the export fails."""
        done = self.run("export", "--from", self.archive, *words)
        rows = (it for it in map(json.loads, done.stdout.splitlines()) if "key" in it)
        return (
            None
            if done.returncode
            else {base64.b64decode(it["key"]).decode(): base64.b64decode(it["value"]) for it in rows}
        )


class GuardedCluster(SecureCluster, FaultyCluster):
    """The same under TLS."""

    def is_ready(self, node: str) -> bool:
        with contextlib.suppress(OSError):
            return super().is_ready(node)
        return False

    def client(self, holder: str) -> Client:
        return Client(self.addresses, certs=self.certs(holder))

    def call_as(self, holder: str, node: str, method: str, request: bytes) -> bytes | str:
        """The answer on a new connection, or the name of the error."""
        credentials = grpc.ssl_channel_credentials(*self.files(holder))
        with grpc.secure_channel(self.address(node), credentials, CHANNEL) as channel:
            call = channel.unary_unary(f"/tessera.v1.{method}").future(request, timeout=60)
            return call.code().name if call.exception() else call.result()

    def audit(self) -> list[dict[str, Any]]:
        """It needs `--log-format json`."""
        lines = (
            line for node in self.ports for line in (self.folder / f"{node}.log").read_text().splitlines()
        )
        return [json.loads(line) for line in lines if '"audit"' in line]
