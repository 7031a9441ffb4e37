"""The cluster of small_cluster.py with nodes of full size, loads to put on it, and ways to watch both."""

import contextlib
import itertools
import json
import os
import re
import struct
import subprocess
import threading
import time
import urllib.request
from collections import deque
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import grpc

from small_cluster import Cluster, need, puts, until, wire_id
from steady_load import field
from tessera import Client, Error, RequestId, Transaction
from tessera._wire import tessera_pb2 as pb

BEGAN = time.monotonic()
FIELD_OF_OPERATIONS = pb.TransactRequest.DESCRIPTOR.fields_by_name["operations"].number


def say(*words: object) -> None:
    print(f"{time.monotonic() - BEGAN:6.1f} s ", *words, flush=True)


def write(home: str | bytes, operations: Sequence[dict[str, Any]]) -> pb.TransactRequest:
    return pb.TransactRequest(id=wire_id(RequestId.new(home)), operations=operations)


def split_at(keys: Iterable[str]) -> list[str]:
    return [word for key in keys for word in ("--split-at", key)]


class WatchedCluster(Cluster):
    """With `pinned`, each zone has a core of its own and the commands have the next, so a zone's absence frees nothing.

    With `disk`, each node has a file system of that size in memory.
    """

    def __init__(
        self,
        count: int,
        flags: Sequence[str] = (),
        zones: str = "abc",
        small: bool = False,
        pinned: bool = False,
        disk: str = "",
        archive: str | None = None,
    ) -> None:
        self.pinned, self.disk, self.spawned = pinned and zones, disk, []
        super().__init__(count, flags, zones, archive, small)
        self.addresses = [self.address(node) for node in self.ports]

    def _on_core(self, number: int) -> list[str]:
        cores = sorted(os.sched_getaffinity(0))
        return ["taskset", "-c", str(cores[number % len(cores)])]

    def wrapper(self, node: str) -> list[str]:
        return self._on_core(self.pinned.index(self.zones[node])) if self.pinned else []

    def preload(self, source: str, **variables: object) -> list[str]:
        """The wrapper under which a node has this C file of the library preloaded."""
        library = self.folder / f"{source}.so"
        if not library.exists():
            subprocess.run(
                ["cc", "-O2", "-shared", "-fPIC", "-w", "-o", library, Path(__file__).with_name(source)],
                check=True,
            )
        return ["env", f"LD_PRELOAD={library}", *(f"{name}={value}" for name, value in variables.items())]

    def start(self, *nodes: str, wait: bool = True) -> None:
        for folder in (self.folder / node for node in nodes if self.disk and node not in self.processes):
            folder.mkdir()
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={self.disk},mode=700", "none", folder], check=True
            )
        super().start(*nodes, wait=wait)

    def close(self) -> None:
        for process in self.spawned:
            process.kill()
        for node in self.ports if self.disk else ():
            subprocess.run(["umount", "--lazy", self.folder / node])
        super().close()

    def init(self, *flags: object) -> "WatchedCluster":
        self.must("init", *flags, timeout=200)
        self.await_ready(*self.ports)
        return self

    def restart(self, *nodes: str) -> None:
        """One after the other, each once the last is ready."""
        for node in nodes:
            self.stop(node)
            self.start(node, wait=False)
            self.await_ready(node)

    def spawn(self, *words: object, log: str = "spawned") -> None:
        core = self._on_core(len(self.pinned)) if self.pinned else []
        with open(self.folder / log, "a") as file:
            command = [*core, "tessera", "--addr", ",".join(self.addresses), *map(str, words)]
            self.spawned.append(subprocess.Popen(command, stdout=file, stderr=file))

    def crowd(self, per_core: int) -> None:
        """Starts neighbours that use all the CPU that they can get."""
        for _ in range(per_core * len(os.sched_getaffinity(0))):
            self.spawned.append(subprocess.Popen(["sh", "-c", "while :; do :; done"]))

    def page(self, node: str, path: str) -> str | None:
        url = f"http://127.0.0.1:{self.ports[node] + 2}{path}"
        with contextlib.suppress(OSError), urllib.request.urlopen(url, timeout=2) as answer:
            return answer.read().decode()
        return None

    def is_ready(self, node: str) -> bool:
        return self.page(node, "/readyz") is not None

    def await_ready(self, *nodes: str) -> None:
        need(until(60, lambda: all(map(self.is_ready, nodes))), f"not all of {nodes} are ready")

    def metric(self, node: str, part: str) -> float:
        """The sum of the series that have this in their names or labels."""
        lines = (self.page(node, "/metrics") or "").splitlines()
        return sum(float(line.split()[-1]) for line in lines if part in line and not line.startswith("#"))

    def status(self) -> str:
        return self.run("status").stdout

    def ranges(self) -> list[dict[str, Any]]:
        """All but the system range."""
        return json.loads(self.run("status", "--json").stdout)["ranges"][:-1]

    def range_at(self, key: str) -> dict[str, Any]:
        return [it for it in self.ranges() if it["start"] <= key][-1]

    def move(self, key: str, leaver: str, comer: str) -> None:
        self.must("range", "move", self.range_at(key)["id"], "--from", leaver, "--to", comer, timeout=200)

    def place(self, key: str, nodes: str) -> None:
        has, wanted = set(self.range_at(key)["replicas"]), set(nodes.split())
        for leaver, comer in zip(sorted(has - wanted), sorted(wanted - has), strict=True):
            self.move(key, leaver, comer)

    def store_files(self, node: str, pattern: str = "*.sst") -> dict[str, int]:
        """The sizes of those files of its store, by their names."""
        sizes = {}
        for path in (self.folder / node).glob(f"current/store/rows-v*/{pattern}"):
            with contextlib.suppress(FileNotFoundError):
                sizes[path.name] = path.stat().st_size
        return sizes

    def mebibytes(self, pattern: str = "*.sst") -> list[float]:
        return [round(sum(self.store_files(node, pattern).values()) / 2**20, 1) for node in self.ports]

    def proc(self, node: str) -> Path:
        return Path(f"/proc/{self.processes[node].pid}")

    def memory_mib(self, node: str, figure: str) -> int:
        return int(re.search(rf"{figure}:\s+(\d+)", (self.proc(node) / "status").read_text())[1]) >> 10

    def fill(self, prefixes: Sequence[str], batches: int, rows: int = 8, size: int = 64 << 10) -> None:
        """Puts so many batches of rows that do not compress under each prefix. By default two make a mebibyte."""

        def put(job: tuple[int, str]) -> None:
            keys = (f"{job[1]}{job[0]:05}/{row:04}" for row in range(rows))
            self.commit(list(self.ports)[-1], puts({key: os.urandom(size) for key in keys}))

        with ThreadPoolExecutor(6) as pool:
            list(pool.map(put, itertools.product(range(batches), prefixes)))

    def in_bulk(self, keys: Iterable[bytes], operation: dict[str, dict[str, Any]]) -> None:
        """Does this to all keys, which have one length, a thousand at a time. The operation is encoded once for each batch."""
        calls = [it.unary_unary("/tessera.v1.Store/Transact") for it in self.channels.values()]
        [(kind, fields)], keys = operation.items(), iter(keys)
        pending: deque[tuple[bytes, grpc.Future]] = deque()

        def settle(body: bytes, sent: grpc.Future) -> None:
            for attempt in range(200):
                with contextlib.suppress(grpc.RpcError):
                    answer = calls[attempt % len(calls)](body, timeout=10) if attempt else sent.result()
                    outcome = pb.TransactResponse.FromString(answer).outcome
                    return need(outcome.verdict == pb.VERDICT_COMMITTED, "a write is declined")
                time.sleep(0.1)
            need(False, "a write does not commit")

        while some := list(itertools.islice(keys, 1000)):
            first = pb.Operation(**{kind: {"key": some[0], **fields}}).SerializeToString()
            head, tail = field(FIELD_OF_OPERATIONS, first).split(some[0])
            body = write(some[0], []).SerializeToString() + head + (tail + head).join(some) + tail
            pending.append((body, calls[0].future(body, timeout=10)))
            if len(pending) >= 12:
                settle(*pending.popleft())
        for each in pending:
            settle(*each)


class DialledCluster(WatchedCluster):
    """Its nodes' wall clocks can be shifted, and their syncs slowed. See machine.c."""

    def wrapper(self, node: str) -> list[str]:
        dials = self.folder / f"{node}.machine"
        dials.write_bytes(bytes(24))
        return self.preload("machine.c", MACHINE=dials)

    def dial(self, nodes: Iterable[str], ahead_seconds: int = 0, sync_micros: int = 0) -> None:
        for node in nodes:
            with open(self.folder / f"{node}.machine", "r+b") as dials:
                dials.write(struct.pack("qqq", ahead_seconds * 10**9, 0, sync_micros))


class Second(NamedTuple):
    number: int
    commits: int
    given_up: int


class Transfers:
    """One run of `tessera bench transfer`, in the background."""

    SECOND = re.compile(r"(\d+) s +(\d+) commits/s +p50 +\S+ +p99 +\S+ +max +\S+ ms(?: +(\d+) given up)?")

    def __init__(self, cluster: WatchedCluster, *words: object) -> None:
        self._log = cluster.folder / f"transfers{len(cluster.spawned)}"
        cluster.spawn("bench", "transfer", "--any-cluster", "--json", *words, log=self._log.name)
        self._process = cluster.spawned[-1]

    def _seconds(self) -> list[Second]:
        return [
            Second(*(int(it or 0) for it in found)) for found in self.SECOND.findall(self._log.read_text())
        ]

    def now(self) -> int:
        return max((it.number for it in self._seconds()), default=0)

    def await_second(self, number: int, patience: float = 40) -> None:
        need(until(patience, lambda: self.now() >= number), "the load does not run")

    def share_given_up(self, first: int, last: int) -> float:
        seconds = [it for it in self._seconds() if first <= it.number < last]
        return sum(it.given_up for it in seconds) / max(1, sum(it.given_up + it.commits for it in seconds))

    def result(self) -> dict[str, Any]:
        self._process.wait()
        found = need(re.search(r"^\{.*\}$", self._log.read_text(), re.M | re.S), "the load gives no result")
        return json.loads(found[0])


class Payer:
    """Sends small payments at a steady rate, each between two accounts of its own, and notes when they are confirmed."""

    def __init__(self, addresses: Sequence[str], prefix: str, rate: int) -> None:
        self._client, self._prefix = Client(addresses, timeout=2), prefix
        self._confirmed: list[float] = []
        threading.Thread(target=self._send, args=[rate], daemon=True).start()

    def _send(self, rate: int) -> None:
        for number in itertools.count():
            threading.Thread(target=self._pay, args=[f"{self._prefix}{number}"], daemon=True).start()
            time.sleep(1 / rate)

    def _pay(self, accounts: str) -> None:
        with contextlib.suppress(Error):
            if self._client.transact(
                Transaction().add(f"{accounts}/from", -1).add(f"{accounts}/to", 1)
            ).committed:
                self._confirmed.append(time.monotonic())

    def longest_silence(self, since: float) -> float:
        times = [since, *sorted(at for at in self._confirmed if at > since), time.monotonic()]
        return max(later - earlier for earlier, later in itertools.pairwise(times))
