"""Nodes as processes, each in a network namespace of its own on one bridge, with links, clocks and syncs that can be changed."""

import os
import queue
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

import grpc

from tessera._wire import tessera_pb2 as pb

HERE = os.path.dirname(os.path.abspath(__file__))
CONTROL = bool(os.environ.get("CONTROL"))
CLIENT = "10.9.0.254"
QUEUE_MS = int(os.environ.get("QUEUE_MS", 50))
BEGAN = time.monotonic()


def say(*words):
    print(f"{time.monotonic() - BEGAN:6.1f}", *words, flush=True)


def end(code, why):
    print(("RIGHT:", "BUG:", "NOT STAGED:")[code], why, flush=True)
    sys.exit(code)


def shell(line):
    done = subprocess.run(["sh", "-ec", line], capture_output=True, text=True)
    if done.returncode:
        end(2, f"{line}: {done.stderr}")
    return done.stdout


def now_ms():
    return time.time_ns() // 1_000_000


def new_id(home, unix_ms=None):
    uuid = bytearray((now_ms() if unix_ms is None else unix_ms).to_bytes(6, "big") + os.urandom(10))
    uuid[6], uuid[8] = 0x70 | uuid[6] & 15, 0x80 | uuid[8] & 63
    return pb.RequestId(home_key=home, uuid=bytes(uuid))


def get(key):
    return pb.Operation(get=pb.Get(key=key))


def put(key, value):
    return pb.Operation(put=pb.Put(key=key, value=value))


def add(key, delta, quiet=False):
    return pb.Operation(add=pb.Add(key=key, delta=delta, quiet=quiet))


def scan(start=b"", end=b"", limit=10_000, reverse=False):
    return pb.Operation(scan=pb.Scan(start=start, end=end, limit=limit, reverse=reverse))


def stamp_ms(outcome):
    return int.from_bytes(outcome.version[:8], "big") // 1_000_000


class Relay:
    """Carries the connections to a node's port for peers, each byte `delay` seconds late. Make it before the node starts."""

    def __init__(self, node, delay):
        self.delay, self.target, self.listener = delay, (node.host, 7402), socket.create_server((CLIENT, 0))
        node.peer = f"{CLIENT}:{self.listener.getsockname()[1]}"
        node.flags += ["--peer-advertise", node.peer]
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.listener.accept()[0]
            try:
                far = socket.create_connection(self.target)
            except OSError:
                near.close()
                continue
            for source, sink in (near, far), (far, near):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                line = queue.SimpleQueue()
                threading.Thread(target=self.read, args=(source, line), daemon=True).start()
                threading.Thread(target=self.write, args=(sink, line), daemon=True).start()

    def read(self, source, line):
        try:
            while data := source.recv(1 << 18):
                line.put((time.monotonic() + self.delay, data))
        except OSError:
            pass
        line.put(None)

    def write(self, sink, line):
        try:
            while piece := line.get():
                time.sleep(max(0, piece[0] - time.monotonic()))
                sink.sendall(piece[1])
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


class Node:
    def __init__(self, cluster, number, zone, flags):
        self.cluster, self.name, self.zone, self.flags = cluster, f"n{number}", zone, list(flags)
        self.host = f"10.9.0.{number}"
        self.address, self.peer = f"{self.host}:7401", f"{self.host}:7402"
        self.folder = f"{cluster.folder}/{self.name}"
        self.log, self.dials, self.process = f"{self.folder}.log", f"{self.folder}.dials", None
        with open(self.dials, "wb") as dials:
            dials.write(bytes(24))
        self.inside = f"nsenter --net={self.folder}.net"
        shell(
            f"touch {self.folder}.net; unshare --net={self.folder}.net true;"
            f"ip link add {self.name} type veth peer name eth0 netns {self.folder}.net; ip link set {self.name} master lan up;"
            f"{self.inside} sh -ec 'ip link set lo up; ip link set eth0 gso_max_size 16000 up; ip address add {self.host}/24 dev eth0'"
        )
        self.connect()

    def connect(self):
        options = [
            ("grpc.max_receive_message_length", 9 << 20),
            ("grpc.enable_retries", 0),
            ("grpc.enable_http_proxy", 0),
            ("grpc.use_local_subchannel_pool", 1),
            ("grpc.initial_reconnect_backoff_ms", 100),
            ("grpc.max_reconnect_backoff_ms", 100),
        ]
        self.channel = grpc.insecure_channel(self.address, options)

        def call(name, answer):
            return self.channel.unary_unary(
                f"/tessera.v1.Store/{name}", lambda sent: sent.SerializeToString(), answer.FromString
            )

        self.transact, self.outcome = (
            call("Transact", pb.TransactResponse),
            call("GetOutcome", pb.GetOutcomeResponse),
        )

    def start(self):
        seeds = [word for node in self.cluster.nodes if node is not self for word in ("--join", node.peer)]
        preload = (
            ["env", f"LD_PRELOAD={self.cluster.preload}", f"MACHINE={self.dials}"]
            if self.cluster.preload
            else []
        )
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(
                [
                    *self.inside.split(),
                    *preload,
                    "tessera",
                    "serve",
                    "--insecure",
                    "--name",
                    self.name,
                    "--zone",
                    self.zone,
                    "--data-dir",
                    self.folder,
                    "--listen",
                    self.address,
                    *seeds,
                    *self.flags,
                ],
                stdout=log,
                stderr=log,
            )

    def stop(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait(60)

    def set(self, wall=0, monotonic=0, sync=0):
        """Shifts the clocks, and delays each sync, by so many seconds."""
        with open(self.dials, "r+b") as dials:
            dials.write(struct.pack("qqq", int(wall * 1e9), int(monotonic * 1e9), int(sync * 1e6)))

    def narrow(self, inward=None, outward=None):
        """Limits its traffic with other nodes to so many Mbit/s, with a queue of 50 ms as a switch might have. Clients are not slowed."""
        for prefix, device, side, rate in (
            ("", self.name, "src", inward),
            (self.inside, "eth0", "dst", outward),
        ):
            shell(f"{prefix} tc qdisc del dev {device} root 2>/dev/null || true")
            if rate:
                shell(
                    f"{prefix} tc qdisc add dev {device} root handle 1: htb default 1;"
                    f"{prefix} tc class add dev {device} parent 1: classid 1:1 htb rate {int(rate * 1000)}kbit burst 64k cburst 64k quantum 16000;"
                    f"{prefix} tc qdisc add dev {device} parent 1:1 bfifo limit {max(64_000, int(rate * 125 * QUEUE_MS))};"
                    f"{prefix} tc filter add dev {device} parent 1: protocol ip u32 match ip {side} {CLIENT} flowid 1:0"
                )

    def lose(self, percent):
        """Drops so many of the packets that other nodes send it."""
        rule = f"ip saddr != {CLIENT} numgen random mod 100 <= {percent - 1} drop;" if percent else ""
        shell(
            f"{self.inside} nft 'flush ruleset; table ip loss {{ chain in {{ type filter hook input priority 0; {rule} }}; }}'"
        )

    def http(self, path):
        try:
            return (
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open(f"http://{self.host}:7403{path}", timeout=5)
                .read()
                .decode()
            )
        except OSError:
            return None

    def is_ready(self):
        return self.http("/readyz") is not None

    def metrics(self):
        lines = (
            line.rsplit(" ", 1)
            for line in (self.http("/metrics") or "").splitlines()
            if line and line[0] != "#"
        )
        return {name.removeprefix("tessera_"): float(value) for name, value in lines}

    def count(self, event):
        return int(self.metrics().get(f'events_total{{event="{event}"}}', 0))

    def call(self, *operations, guards=(), id=None, seconds=10):
        """Sends a transaction once. Returns the response or the error."""
        try:
            return self.transact(
                pb.TransactRequest(id=id, guards=guards, operations=operations), timeout=seconds
            )
        except grpc.RpcError as error:
            return error

    def run(self, *operations, guards=(), id=None, seconds=30):
        """Sends a transaction until it is answered."""
        until = time.monotonic() + seconds
        while isinstance(answer := self.call(*operations, guards=guards, id=id), grpc.RpcError):
            if time.monotonic() > until:
                end(2, f"{self.name} gave no answer: {answer.code()} {answer.details()}")
            time.sleep(0.05)
        return answer


class Cluster:
    def __init__(self, zones, flags=(), preload=False):
        self.folder = tempfile.mkdtemp()
        self.preload = preload and f"{self.folder}/machine.so"
        if preload:
            shell(f"cc -O2 -shared -fPIC -o {self.preload} {HERE}/machine.c")
        shell(f"ip link add lan type bridge; ip address add {CLIENT}/24 dev lan; ip link set lan up")
        self.nodes = [Node(self, number, zone, flags) for number, zone in enumerate(zones, 1)]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            if node.process:
                node.stop()
            if logs := os.environ.get("LOGS"):
                shell(f"mkdir -p {logs}; cp {node.log} {logs} || true")
            shell(f"ip link del {node.name}; umount {node.folder}.net")
        shell("ip link del lan")
        shutil.rmtree(self.folder)

    def found(self, *flags, founders=None):
        for node in self.nodes[:founders]:
            node.start()
        self.command("init", *flags)

    def words(self, *words, via=None):
        running = via or [node for node in self.nodes if node.process and node.process.poll() is None]
        return ["tessera", "--addr", ",".join(node.address for node in running), *map(str, words)]

    def command(self, *words, via=None, check=True, seconds=120):
        done = subprocess.run(
            ["timeout", str(seconds), *self.words(*words, via=via)], capture_output=True, text=True
        )
        if done.returncode and check:
            end(2, f"tessera {words}: {done.returncode} {done.stdout}{done.stderr}")
        return done.stdout if check else f"{done.stdout}{done.stderr}[exit {done.returncode}]"
