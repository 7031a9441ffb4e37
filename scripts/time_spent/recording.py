"""Samples the counters of this machine, and of the nodes that serve in its network without TLS."""

import json
import lzma
import os
import re
import signal
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

Counters = dict[str, float]
Sample = dict[str, Counters]
"""By node, and under `MACHINE` those of the machine."""

MACHINE = "machine"
STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
WANTED = re.compile(
    r"tessera_((stage|wait|request_duration)_seconds|envelopes_sent|peer_bytes_sent|turn|events_total)"
)


def nodes() -> Iterator[tuple[Path, str]]:
    """Each node's folder under /proc, and the address of its metrics."""
    network = os.readlink("/proc/self/ns/net")
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError, ValueError):
            words = (process / "cmdline").read_text().replace("=", "\0").split("\0")
            if "serve" in words and os.readlink(process / "ns/net") == network:
                host, _, port = words[words.index("--listen") + 1].rpartition(":")
                yield process, f"{host.replace('0.0.0.0', '127.0.0.1')}:{int(port) + 2}"


def node_counters(process: Path, address: str) -> Counters:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    lines = opener.open(f"http://{address}/metrics", timeout=3).read().decode().splitlines()
    pairs = (line.removeprefix("tessera_").rsplit(" ", 1) for line in lines if WANTED.match(line))
    nanoseconds: Counter[str] = Counter()
    for thread in process.glob("task/*"):
        with suppress(OSError):
            name = re.sub(r"[\d:-]+$", "", (thread / "comm").read_text().strip())
            running, queued, _ = map(int, (thread / "schedstat").read_text().split())
            nanoseconds.update({f"running {name}": running, f"queued {name}": queued})
    user, system = (process / "stat").read_text().rpartition(")")[2].split()[11:13]
    counters = {name: float(value) for name, value in pairs}
    counters |= {name: round(total / 1e9, 3) for name, total in nanoseconds.items()}
    return counters | {"user": seconds(user), "system": seconds(system), "time": time.time()}


def seconds(ticks: str) -> float:
    return int(ticks) / os.sysconf("SC_CLK_TCK")


def machine_counters() -> Counters:
    ticks = Path("/proc/stat").read_text().split()[1 : 1 + len(STATES)]
    return dict(zip(STATES, map(seconds, ticks), strict=True)) | {"time": time.time()}


def record(file: Path, every: float) -> None:
    ended = threading.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: ended.set())
    with lzma.open(file, "wt", preset=1) as out:
        # All machines sample at the same moments of their clocks.
        while not ended.wait(every - time.time() % every):
            moment, sample = round(time.time() / every) * every, {MACHINE: machine_counters()}
            for process, address in nodes():
                with suppress(OSError):
                    sample[address] = node_counters(process, address)
            print(json.dumps([moment, sample]), file=out)


def read(file: Path) -> dict[float, Sample]:
    with lzma.open(file, "rt") as lines:
        return dict(map(json.loads, lines))
