"""A `tessera dev` cluster in a scratch folder, and the faults that its nodes can be given."""

import json
import os
import re
import select
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from contextlib import ExitStack, contextmanager, suppress
from ipaddress import IPv4Address
from pathlib import Path
from typing import NamedTuple

from . import ROOT, Failure, wait_until
from .disks import capped_disk

USUAL_NODES = 6
SHIM_SOURCE = ROOT / "testing/harness/shim/faults.c"
# Places in the shim's file of dials.
ADDRESS_DIAL, DISK_DELAY_DIAL, DISK_STALLED_DIAL = 0, 2, 3
SHIMMED_ADDRESS = IPv4Address("127.0.1.1")
OWN_NETWORK = "TESSERA_BENCHMARK_OWN_NETWORK"
LAGGING = re.compile(r'^tessera_replicas\{condition="(?:unvouched|unfilled|behind)"\} (\d+)', re.M)
BUDGET_SPENT = re.compile(r'^tessera_disk_budget_spent_bytes_total\{work="(\w+)"\} (\d+)', re.M)
REPLAY = re.compile(r"replayed the journal .*took=([\d.]+)(m?)s")


def ip(arguments):
    subprocess.run(["ip", *arguments.split()], check=True)


def tc(arguments):
    subprocess.run(["tc", *arguments.split()], check=True)


def enter_own_network():
    """Starts this program again in a network namespace, where dropping packets harms nobody else."""
    if OWN_NETWORK not in os.environ:
        unshare = ["unshare", "--net"] + (["--map-root-user"] if os.getuid() else [])
        os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, OWN_NETWORK: "1"})
    ip("link set lo up")
    # Local delivery is the first rule, and must come after those that drop.
    ip("rule add preference 100 lookup local")
    ip("rule delete preference 0")


def usual_ranges(nodes: int) -> int:
    """The autopilot halves evenly filled ranges until there are two for each node."""
    return 1 << (2 * nodes - 1).bit_length()


def pinned(cores):
    """The start of a command that runs on this slice of the cores that we may use."""
    return ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[slice(*cores)]))]


class Node:
    def __init__(self, entry):
        self.name, self.zone, self.address, self.peer = entry["name"], entry["zone"], entry["addr"], entry["peer"]
        self.http, self.pid, self.argv = entry["http"], entry["pid"], entry["argv"]
        self.data, self.log = Path(entry["data_dir"]), Path(entry["log"])
        self.handle = os.pidfd_open(self.pid)
        self.dials = self.log.with_name("dials")
        self.child = None

    def kill(self):
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.handle, signal.SIGKILL)
        select.select([self.handle], [], [])
        if self.child:
            self.child.wait()

    def start(self, **environment):
        with self.log.open("a") as log:
            self.child = subprocess.Popen(self.argv, stdout=log, stderr=log, env=os.environ | environment)
        os.close(self.handle)
        self.pid, self.handle = self.child.pid, os.pidfd_open(self.child.pid)

    def metrics(self):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with direct.open(f"http://{self.http}/metrics", timeout=1) as answer:
                return answer.read().decode()
        except OSError:
            return ""

    def events(self, name):
        found = re.search(rf'^tessera_events_total{{\w+="{name}"}} (\d+)', self.metrics(), re.M)
        return int(found[1]) if found else 0

    def gauge(self, name):
        found = re.search(rf"^tessera_{name} (\S+)", self.metrics(), re.M)
        return float(found[1]) if found else 0

    def await_recovery(self, seconds):
        """Seconds until it serves, and until all its replicas are current and stay so; None if not in time."""
        began, serving, current = time.monotonic(), None, None
        while (elapsed := round(time.monotonic() - began, 1)) < seconds:
            metrics = self.metrics()
            serves = "\ntessera_serving 1" in metrics
            if serves and serving is None:
                serving = elapsed
            if not serves or any(map(int, LAGGING.findall(metrics))):
                current = None
            elif current is None:
                current = elapsed
            elif elapsed > current + 3:
                break
            time.sleep(0.1)
        return {"serving_s": serving, "current_s": current}

    def replay_seconds(self):
        """How long each replay of its journal took, of those that ended."""
        replays = REPLAY.findall(self.log.read_text())
        return [round(float(number) / (1000 if unit else 1), 1) for number, unit in replays]

    def resident_mib(self):
        found = re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{self.pid}/status").read_text())
        if not found:
            raise Failure(f"{self.name} has ended: {self.log.read_text()[-200:]}")
        return int(found[1]) >> 10

    def written_bytes(self) -> Counter[str]:
        """What the process has sent to the device in `all`, and the parts of it that the node counts itself."""
        counts = dict(line.split(": ") for line in Path(f"/proc/{self.pid}/io").read_text().splitlines())
        parts = {work: int(spent) for work, spent in BUDGET_SPENT.findall(self.metrics())}
        in_all = int(counts["write_bytes"]) - int(counts["cancelled_write_bytes"])
        return Counter(all=in_all, journal=int(self.gauge("journal_bytes_total")), **parts)

    def disk_mib(self, folder):
        du = subprocess.run(["du", "-sm", self.data / "current" / folder], capture_output=True, text=True)
        return int(du.stdout.split()[0])

    def restart_with_shim(self):
        """Gives the node a disk that can be stalled, and an address by which its calls can be told."""
        shim = self.log.with_name("shim.so")
        self.kill()
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", shim, SHIM_SOURCE], check=True)
        self.dials.write_bytes(bytes(4096))
        self.set_dial(ADDRESS_DIAL, int(SHIMMED_ADDRESS))
        self.start(LD_PRELOAD=str(shim), HARNESS_DIALS=str(self.dials))
        if self.await_recovery(60)["current_s"] is None:
            raise Failure(f"{self.name} did not come back: {self.log.read_text()[-200:]}")

    def set_dial(self, dial, value):
        with self.dials.open("r+b") as dials:
            dials.seek(8 * dial)
            dials.write(struct.pack("q", value))

    @contextmanager
    def killed(self):
        self.kill()
        yield
        self.start()

    @contextmanager
    def frozen(self):
        signal.pidfd_send_signal(self.handle, signal.SIGSTOP)
        yield
        signal.pidfd_send_signal(self.handle, signal.SIGCONT)

    @contextmanager
    def disk_slowed(self, milliseconds):
        self.set_dial(DISK_DELAY_DIAL, milliseconds * 1000)
        yield
        self.set_dial(DISK_DELAY_DIAL, 0)

    @contextmanager
    def disk_stalled(self):
        self.set_dial(DISK_STALLED_DIAL, 1)
        yield
        self.set_dial(DISK_STALLED_DIAL, 0)

    @contextmanager
    def cut_off(self):
        """Silently drops all between the node and its peers. Clients still reach it, and are misled."""
        port = self.peer.rpartition(":")[2]
        matches = [f"{end} {SHIMMED_ADDRESS}" for end in ("from", "to")]
        matches += [f"ipproto tcp {end} {port}" for end in ("sport", "dport")]
        for match in matches:
            ip(f"rule add preference 10 {match} blackhole")
        try:
            yield
        finally:
            for _ in matches:
                ip("rule delete preference 10")


class Shape(NamedTuple):
    nodes: int
    ranges: int
    accounts: int
    server_cores: tuple = (None,)
    load_cores: tuple = (None,)
    zones: int = 3
    # The size of a capped disk for each node, or 0 for one shared disk.
    disk_bytes: int = 0
    # Further arguments of `tessera dev`, which come last.
    arguments: tuple[str, ...] = ()


class Cluster:
    def __init__(self, options, shape):
        self.options, self.shape = options, shape
        self.folder = Path(tempfile.mkdtemp(prefix="tessera-benchmark-"))
        self.listing = self.folder / "cluster/cluster.json"
        self.nodes, self.loads = [], []
        command = [*pinned(shape.server_cores), options.tessera, "dev", "--dir", self.listing.parent]
        command += [f"--nodes={shape.nodes}", f"--ranges={shape.ranges}", f"--base-port={options.base_port}"]
        command += [f"--zones={shape.zones}"] + (["--pin"] if options.pin else []) + list(shape.arguments)
        with ExitStack() as disks, (self.folder / "log").open("w") as log:
            # The shim must be told where the anchors are, since it spares them.
            anchors = tempfile.TemporaryDirectory(prefix="tessera-anchors-", dir="/dev/shm")
            os.environ["TESSERA_ANCHORS"] = disks.enter_context(anchors)
            self.caps = [
                disks.enter_context(
                    capped_disk(self.listing.with_name(f"n{number}"), self.folder / f"disk{number}", shape.disk_bytes)
                )
                for number in range(1, shape.nodes + 1)
                if shape.disk_bytes
            ]
            self.dev = subprocess.Popen(command, stdout=log, stderr=log)
            self.disks = disks.pop_all()

    def await_start(self):
        wait_until(lambda: self.listing.exists() or self.dev.poll() is not None, 120, "the cluster served")
        if not self.listing.exists():
            raise Failure(f"the cluster did not start: {(self.folder / 'log').read_text()}")
        self.nodes = [Node(entry) for entry in json.loads(self.listing.read_text())["nodes"]]

    def cap_disks(self):
        for cap, node in zip(self.caps, self.nodes):
            cap(node.pid)

    @contextmanager
    def links_narrowed(self, bytes_per_second):
        """All that comes to a node, from peers and clients, shares one queue. Only in a network of our own."""
        tc("qdisc add dev lo root handle 1: htb")
        try:
            for number, node in enumerate(self.nodes, 1):
                tc(f"class add dev lo parent 1: classid 1:{number} htb rate {bytes_per_second}bps quantum 65536")
                for port in (address.rpartition(":")[2] for address in (node.address, node.peer)):
                    tc(f"filter add dev lo parent 1: u32 match ip dport {port} 0xffff flowid 1:{number}")
            yield
        finally:
            tc("qdisc delete dev lo root")

    def command(self, *arguments):
        addresses = ",".join(node.address for node in self.nodes)
        program = [*pinned(self.shape.load_cores), self.options.tessera, *arguments]
        return [*map(str, program), "--json", "--addr", addresses]

    def ask(self, *arguments, seconds=600):
        done = subprocess.run(self.command(*arguments), capture_output=True, text=True, timeout=seconds)
        if done.returncode:
            raise Failure(f"tessera {' '.join(map(str, arguments))}: {done.stderr[-200:]}{done.stdout}")
        return json.loads(done.stdout)

    def ranges(self):
        return [entry for entry in self.ask("status")["ranges"] if not entry.get("system")]

    def stop(self):
        for process in self.loads + self.nodes:
            process.kill()
        self.dev.terminate()
        self.dev.wait()
        self.disks.close()
        shutil.rmtree(self.folder)


class Clusters:
    """Keeps at most one cluster, and hands it out again while rows ask for the same shape."""

    def __init__(self, options):
        self.options, self.current = options, None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop()

    def get(self, **changes):
        nodes = self.options.nodes or USUAL_NODES
        shape = Shape(nodes, self.options.ranges or usual_ranges(nodes), self.options.accounts)._replace(**changes)
        if not self.current or self.current.shape != shape:
            self.stop()
            self.current = Cluster(self.options, shape)
            self.current.await_start()
            if self.options.no_verify_all_writes:
                self.current.ask("settings", "--verify-all-writes", "false")
        return self.current

    def stop(self):
        if self.current:
            self.current.stop()
        self.current = None
