"""A dev cluster in a temporary folder, and what can be seen of its nodes from outside."""

import asyncio
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

SCRAPES_AT_ONCE = 32
# `tessera dev` makes nodes small and slow, and keeps them off huge pages, only as they outnumber the cores.
# Sizes can be compared only if all run as the largest does.
CROWDED = "--small --quiet 480ms --last-vote 12ms --lazy-sync 24ms --lazy-store 120ms --fence 3s"
os.environ["MIMALLOC_ALLOW_THP"] = "0"


class Cluster:
    def __init__(self, options, nodes, ranges, *flags):
        self.tessera, self.base_port = str(options.tessera), options.base_port
        self.flags = ["--nodes", str(nodes), "--ranges", str(ranges), *flags, "--", *CROWDED.split()]
        self.processes = []

    def __enter__(self):
        self.temporary = tempfile.TemporaryDirectory(prefix="tessera-scale-")
        self.folder = Path(self.temporary.name)
        began = time.monotonic()
        where = ["--dir", self.folder, "--base-port", str(self.base_port)]
        dev = self.start([self.tessera, "dev", *where, *self.flags], stdout=subprocess.DEVNULL)
        listing = self.folder / "cluster.json"
        while not listing.exists():
            if dev.poll() is not None:
                raise SystemExit("`tessera dev` ended before its nodes served")
            time.sleep(0.1)
        self.ready_seconds = round(time.monotonic() - began, 1)
        self.nodes = json.loads(listing.read_text())["nodes"]
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.terminate()
        for process in self.processes:
            process.wait()
        self.temporary.cleanup()

    def start(self, argv, **options):
        self.processes.append(subprocess.Popen(argv, **options))
        return self.processes[-1]

    def add_node(self):
        """Starts a node as `tessera dev` would, without waiting for the one before."""
        number, model = len(self.nodes) + 1, self.nodes[len(self.nodes) - 3]
        port, name = self.base_port + 3 * (number - 1), f"n{number}"
        node = {"name": name, "addr": f"127.0.0.1:{port}", "http": f"127.0.0.1:{port + 2}"}
        node["data_dir"] = str(self.folder / f"added-{name}")
        swaps = {model[field]: node[field] for field in ("name", "addr", "data_dir")}
        node["argv"] = [swaps.get(word, word) for word in model["argv"]]
        node["pid"] = self.start(node["argv"], stderr=subprocess.DEVNULL).pid
        self.nodes.append(node)

    def argv(self, line):
        return [self.tessera, *line.split(), "--json", "--addr", self.nodes[0]["addr"]]

    def run(self, line):
        return json.loads(subprocess.check_output(self.argv(line)))

    def committed(self, nodes=None):
        return total(scrape(nodes or self.nodes), 'tessera_answers_total{kind="committed"}')

    def bench(self, flags):
        """Starts transfers. Returns a function that waits for their figures."""
        process = self.start(self.argv(f"bench transfer {flags}"), stdout=subprocess.PIPE)
        return lambda: json.loads(process.communicate()[0] or "null")

    def cpu_seconds(self):
        fields = (Path(f"/proc/{node['pid']}/stat").read_text().split() for node in self.nodes)
        return sum(int(stat[13]) + int(stat[14]) for stat in fields) / os.sysconf("SC_CLK_TCK")


def memory_mib(node, kind="Pss"):
    """Pss counts pages that processes share, such as the program's, once in all."""
    lines = Path(f"/proc/{node['pid']}/smaps_rollup").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{kind}:")) / 1024


def connections(nodes):
    """Each node's established TCP connections, in both directions."""
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines())
    established = {f"socket:[{row[9]}]" for row in rows if row[3] == "01"}
    targets = lambda node: (os.path.realpath(entry) for entry in os.scandir(f"/proc/{node['pid']}/fd"))
    return [sum(os.path.basename(target) in established for target in targets(node)) for node in nodes]


def scrape(nodes):
    """Each node's metrics, with the time of its answer under "at"."""

    async def one(node, turns):
        async with turns:
            reader, writer = await asyncio.open_connection(*node["http"].split(":"))
            writer.write(b"GET /metrics HTTP/1.0\r\n\r\n")
            text = (await reader.read()).decode()
            writer.close()
        samples = (line.rpartition(" ") for line in text.splitlines() if line.startswith("tessera_"))
        return {"at": time.monotonic(), **{name: float(value) for name, _, value in samples}}

    async def every():
        turns = asyncio.Semaphore(SCRAPES_AT_ONCE)
        return await asyncio.gather(*(one(node, turns) for node in nodes))

    return asyncio.run(every())


def total(metrics, name):
    return sum(node.get(name, 0) for node in metrics)


def summary(figures):
    return {"mean": round(sum(figures) / len(figures), 2), "max": round(max(figures), 2)}
