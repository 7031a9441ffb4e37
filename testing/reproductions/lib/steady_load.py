"""A cluster of `tessera dev`, and a load of transfers at a steady rate."""

import collections
import contextlib
import json
import multiprocessing
import os
import queue
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

import grpc

PORT = int(os.environ.get("PORT", 11000))


class Cluster:
    """Nodes with the default options, in a folder of their own. They get `cores` of this process's cores, and the load gets the rest."""

    def __init__(self, count, zones=3, ranges=8, options=(), cores=None, env=None, first=()):
        self.folder, self.children, self.env, self.nodes = (
            tempfile.mkdtemp(),
            [],
            {**os.environ, **(env or {})},
            {},
        )
        mine = sorted(os.sched_getaffinity(0))
        self.cores = mine[:cores]
        os.sched_setaffinity(0, mine[len(self.cores) :] or mine)

        def address(index, port):
            return f"127.0.0.1:{PORT + 3 * index + port}"

        for index in range(count):
            name, seeds = (
                f"n{index + 1}",
                ",".join(address(other, 1) for other in range(count) if other != index),
            )
            node = self.nodes[name] = {
                "addr": address(index, 0),
                "peer": address(index, 1),
                "http": address(index, 2),
            }
            node["data_dir"], node["log"] = f"{self.folder}/{name}", f"{self.folder}/{name}.log"
            node["argv"] = [
                "tessera",
                "serve",
                "--name",
                name,
                "--zone",
                f"z{index % zones + 1}",
                "--data-dir",
                node["data_dir"],
            ]
            node["argv"] += ["--listen", node["addr"], "--join", seeds, *options, *(() if index else first)]
            self.restart(name)
        founding = self.run("init", "--ranges", str(ranges))
        try:
            self.ranges = json.loads(self.run("status", "--json"))["ranges"]
        except (ValueError, KeyError):
            print(founding)
            self.__exit__()
            sys.exit(2)

    def spawn(self, argv, log=os.devnull, **more):
        pinned = ["taskset", "--cpu-list", ",".join(map(str, self.cores)), *argv]
        self.children.append(subprocess.Popen(pinned, stdout=-3, stderr=open(log, "a"), env=self.env, **more))
        return self.children[-1].pid

    def run(self, *words, timeout=60):
        addresses = ",".join(node["addr"] for node in self.nodes.values())
        done = subprocess.run(
            ["timeout", str(timeout), "tessera", *words, "--addr", addresses], capture_output=True, text=True
        )
        return done.stdout + done.stderr * bool(done.returncode)

    def signal(self, name, number):
        os.kill(self.nodes[name]["pid"], number)

    def restart(self, name, **more):
        self.nodes[name]["pid"] = self.spawn(self.nodes[name]["argv"], self.nodes[name]["log"], **more)

    def metrics(self, name):
        lines = (
            urllib.request.urlopen(f"http://{self.nodes[name]['http']}/metrics", timeout=5)
            .read()
            .decode()
            .splitlines()
        )
        return {
            line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in lines if line[:1] not in "#"
        }

    def __enter__(self):
        return self

    def __exit__(self, *_):
        [(child.kill(), child.wait()) for child in self.children]
        shutil.rmtree(self.folder, ignore_errors=True)


# proto/tessera.proto, written by hand so that no stubs are needed.
def varint(n):
    out = b""
    while n > 127:
        out, n = out + bytes([n & 127 | 128]), n >> 7
    return out + bytes([n])


def field(number, body):
    return bytes([number << 3 | 2]) + varint(len(body)) + body


def read_varint(data, at):
    n = shift = 0
    while True:
        n, shift, at = n | (data[at] & 127) << shift, shift + 7, at + 1
        if data[at - 1] < 128:
            return n, at


def new_id(home):
    uuid = bytearray(int(time.time() * 1000).to_bytes(6, "big") + random.randbytes(10))
    uuid[6], uuid[8] = uuid[6] & 15 | 0x70, uuid[8] & 63 | 0x80
    return field(1, field(1, home) + field(2, bytes(uuid)))


def zigzag(n):
    return varint(n << 1 ^ n >> 63)


def at_least(key, n):
    return field(2, field(1, key) + b"\x20" + zigzag(n))


def get(key):
    return field(3, field(1, field(1, key)))


def scan(start, end, limit):
    return field(3, field(2, field(1, start) + field(2, end) + b"\x18" + varint(limit)))


def put(key, value):
    return field(3, field(3, field(1, key) + field(2, value)))


def account(n):
    return b"acct/%08d" % n


class Load:
    """Open-loop load on TransactStream, from `processes` processes. `make()` gives (kind, request, names of nodes to ask).

    A request that is refused is sent again after `pause`, one that has no answer after `timeout`, both with the same id, for `patience`
    seconds. `counts[second]` counts (kind, what), where what is new, sent, done, gave up, or a gRPC status code."""

    def __init__(self, cluster, make, rate, processes=1, timeout=5.0, pause=None, patience=5.0, zero=None):
        self.counts, self.zero = collections.defaultdict(collections.Counter), zero or time.time()
        self.rate, self.news = multiprocessing.RawValue("d", rate), multiprocessing.Queue()

        def work():
            return self.work(cluster.nodes, make, processes, timeout, pause, patience)

        self.workers = [
            multiprocessing.get_context("fork").Process(target=work, daemon=True) for _ in range(processes)
        ]
        [worker.start() for worker in self.workers]

    def count(self, what, start, end, kind=None):
        while not self.news.empty():
            second, counts = self.news.get()
            self.counts[second].update(counts)
        return sum(
            n
            for second in range(start, end)
            for (k, w), n in self.counts[second].items()
            if w == what and kind in (None, k)
        )

    def stop(self):
        self.count("", 0, 0)
        [(worker.kill(), worker.join()) for worker in self.workers]

    def work(self, nodes, make, processes, timeout, pause, patience):
        random.seed()
        answers, outboxes = collections.deque(), {name: queue.Queue() for name in nodes}

        def talk(name):
            options = [("grpc.max_receive_message_length", 16 << 20), ("grpc.max_reconnect_backoff_ms", 200)]
            channel = grpc.insecure_channel(nodes[name]["addr"], options)
            while True:
                outbox = outboxes[name] = queue.Queue()
                with contextlib.suppress(grpc.RpcError):
                    [
                        answers.append(batch)
                        for batch in channel.stream_stream("/tessera.v1.Store/TransactStream")(
                            iter(outbox.get, None)
                        )
                    ]
                outbox.put(None)
                time.sleep(0.1)

        [threading.Thread(target=talk, args=(name,), daemon=True).start() for name in nodes]
        sent, unanswered, resting, counts = (
            {},
            collections.deque(),
            collections.deque(),
            collections.Counter(),
        )
        tag, owed, last, second, parent = 0, 0.0, time.time(), 0, os.getppid()
        while os.getppid() == parent:
            time.sleep(0.002)
            now, due, batches = time.time(), [], collections.defaultdict(list)
            if int(now - self.zero) != second:
                self.news.put((second, counts))
                second, counts = int(now - self.zero), collections.Counter()
            while answers:
                batch, at = answers.popleft(), 0
                while at < len(batch) and batch[at] == 10:
                    length, start = read_varint(batch, at + 1)
                    (answered, result), at = read_varint(batch, start + 1), start + length
                    if (call := sent.pop(answered, None)) is None:
                        continue
                    if batch[result] == 18:
                        counts[call[0], "done"] += 1
                        counts[call[0], "waited"] += now - call[3]
                        continue
                    counts[call[0], batch[read_varint(batch, result + 1)[1] + 1]] += 1
                    if pause is None:
                        counts[call[0], "gave up"] += 1
                    else:
                        resting.append((now + pause, call))
            while unanswered and unanswered[0][0] <= now:
                due += filter(None, [sent.pop(unanswered.popleft()[1], None)])
            while resting and resting[0][0] <= now:
                due.append(resting.popleft()[1])
            owed, last = owed + min(now - last, 0.1) * self.rate.value / processes, now
            while owed >= 1:
                due.append((*make(), now))
                owed -= 1
                counts[due[-1][0], "new"] += 1
            for call in due:
                if now - call[3] >= patience:
                    counts[call[0], "gave up"] += 1
                    continue
                sent[tag := tag + 1] = call
                unanswered.append((now + timeout, tag))
                counts[call[0], "sent"] += 1
                batches[random.choice(call[2])].append(field(1, b"\x08" + varint(tag) + field(2, call[1])))
            for name, requests in batches.items():
                step = max(1, min(64, (1 << 20) // len(requests[0])))
                for first in range(0, len(requests) if outboxes[name].qsize() < 500 else 0, step):
                    outboxes[name].put(b"".join(requests[first : first + step]))
