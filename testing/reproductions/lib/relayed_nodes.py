"""Nodes as processes on loopback, and plain gRPC calls to them. Peers may talk through relays that delay their bytes."""

import os
import queue
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

import grpc

from tessera._wire import tessera_pb2 as pb


def not_staged(why):
    print("NOT STAGED:", why)
    sys.exit(2)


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


def delete(key):
    return pb.Operation(delete=pb.Delete(key=key))


def add(key, delta, quiet=False):
    return pb.Operation(add=pb.Add(key=key, delta=delta, quiet=quiet))


def scan(start=b"", end=b"", limit=10_000, reverse=False):
    return pb.Operation(scan=pb.Scan(start=start, end=end, limit=limit, reverse=reverse))


class Relay:
    """Carries the connections to one port, each byte `delay` seconds late."""

    def __init__(self, port, target):
        self.delay, self.target, self.listener = 0, target, socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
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
            while data := source.recv(1 << 16):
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
        self.port = 7400 + 10 * number
        self.address, self.peer = f"127.0.0.1:{self.port}", f"127.0.0.1:{self.port + 1}"
        self.log, self.process = f"{cluster.folder}/{self.name}.log", None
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

        def call(kind, name, answer):
            return kind(f"/tessera.v1.Store/{name}", lambda sent: sent.SerializeToString(), answer.FromString)

        self.transact = call(self.channel.unary_unary, "Transact", pb.TransactResponse)
        self.outcome = call(self.channel.unary_unary, "GetOutcome", pb.GetOutcomeResponse)
        self.stream = call(self.channel.stream_stream, "TransactStream", pb.ResponseBatch)

    def behind_a_relay(self):
        self.peer = f"127.0.0.1:{self.port + 5}"
        self.flags += ["--peer-advertise", self.peer]
        return Relay(self.port + 5, self.port + 1)

    def start(self):
        seeds = [word for node in self.cluster.nodes if node is not self for word in ("--join", node.peer)]
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(
                [
                    "tessera",
                    "serve",
                    "--name",
                    self.name,
                    "--zone",
                    self.zone,
                    "--data-dir",
                    f"{self.cluster.folder}/{self.name}",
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

    def run(self, *operations, guards=(), id=None, seconds=30):
        """Sends a transaction until it is answered."""
        end = time.monotonic() + seconds
        while True:
            try:
                return self.transact(
                    pb.TransactRequest(id=id, guards=guards, operations=operations), timeout=10
                )
            except grpc.RpcError as error:
                if time.monotonic() > end:
                    not_staged(f"{self.name} gave no answer: {error.code()} {error.details()}")
                time.sleep(0.05)


class Cluster:
    def __init__(self, zones, flags=()):
        self.folder = tempfile.mkdtemp()
        self.nodes = [Node(self, number, zone, flags) for number, zone in enumerate(zones, 1)]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            if node.process:
                node.stop()
        shutil.rmtree(self.folder)

    def found(self, *flags):
        for node in self.nodes:
            node.start()
        self.command("init", *flags)

    def command(self, *words):
        addresses = ",".join(node.address for node in self.nodes if node.process.poll() is None)
        done = subprocess.run(
            ["tessera", "--addr", addresses, *words], capture_output=True, text=True, timeout=120
        )
        if done.returncode:
            not_staged(f"tessera {' '.join(words)}: {done.stdout}{done.stderr}")
        return done.stdout
