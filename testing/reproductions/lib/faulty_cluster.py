"""Small nodes, each as on a machine of its own, whose links can be cut, whose rows can be wrong, and whose ranges can be lost."""

import base64
import json
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import grpc

from groups import in_group
from small_cluster import Cluster, NotStaged, need, until, verdict
from tessera._wire import tessera_pb2 as pb
from watched_cluster import BEGAN, WatchedCluster, say
from wrong_tables import spoil

Story = Callable[[], tuple[bool, str]]


def until_staged(story: Story) -> Story:
    """A story that must win a race to stage its fault begins anew if it has lost it. A verdict always stands."""

    def again() -> tuple[bool, str]:
        while time.monotonic() - BEGAN < 150:
            try:
                return story()
            except NotStaged as error:
                say("not staged:", error)
                Cluster.all.pop().close()
        return story()

    return again


def nft(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def add(key: str, delta: int, quiet: bool = False) -> dict[str, Any]:
    return {"add": {"key": key.encode(), "delta": delta, "quiet": quiet}}


def told(call: grpc.Future) -> str:
    """The verdict, or the name of the error."""
    return call.code().name if call.exception() else verdict(call.result())


class FaultyCluster(WatchedCluster):
    def __init__(self, count: int, zones: str = "a", flags: Sequence[str] = ()) -> None:
        super().__init__(count, flags, zones, small=True)
        self.report_file = self.folder / "report.json"

    def close(self) -> None:
        self.heal()
        super().close()

    def anchors(self, node: str) -> Path:
        """In memory, so a reboot empties it."""
        return Path("/dev/shm") / self.folder.name / node

    def wrapper(self, node: str) -> list[str]:
        return [*in_group(self.ports[node]), "env", f"TESSERA_ANCHORS={self.anchors(node)}"]

    def freeze(self, *nodes: str) -> None:
        self.signal(signal.SIGSTOP, *nodes)

    def wake(self, *nodes: str) -> None:
        self.signal(signal.SIGCONT, *nodes)

    def cut(self, ones: str, others: str) -> None:
        """No packet passes between these nodes and those. Clients and the archive still reach all."""
        pairs = [(self.ports[one], self.ports[other]) for one in ones.split() for other in others.split()]
        self.filter(
            *(f"meta skgid {a} tcp dport {b + 1} drop;" for pair in pairs for a, b in (pair, pair[::-1]))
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
