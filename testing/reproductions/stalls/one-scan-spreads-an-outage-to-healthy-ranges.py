#!/usr/bin/env python3
"""Range 4 loses its majority and leaves a few transfers in doubt on keys of range 1. Transfers within ranges 1, 2
and 3 go on as before. Ten seconds later somebody runs `tessera scan acct/ acct/375 --limit 5`. It touches only
ranges that have their majority, but cannot be answered while those transfers are in doubt.

What must happen: the scan is refused, or stops holding up writers once its call has ended (promise 7). At least
half of the transfers that committed before the scan commit 20 to 30 s after it.

The argument is the seconds from the outage to the scan.
"""

import collections, json, multiprocessing, os, queue, random, shutil, signal, subprocess, sys, tempfile, threading, time, urllib.request

import grpc

PORT = int(os.environ.get("PORT", 11000))


class Cluster:
    """Nodes with the default options, in a folder of their own. They get `cores` of this process's cores, and the load gets the rest."""

    def __init__(self, count, zones=3, ranges=8, options=(), cores=None, env=None, first=()):
        self.folder, self.children, self.env, self.nodes = tempfile.mkdtemp(), [], {**os.environ, **(env or {})}, {}
        mine = sorted(os.sched_getaffinity(0))
        self.cores = mine[:cores]
        os.sched_setaffinity(0, mine[len(self.cores) :] or mine)
        address = lambda index, port: f"127.0.0.1:{PORT + 3 * index + port}"
        for index in range(count):
            name, seeds = f"n{index + 1}", ",".join(address(other, 1) for other in range(count) if other != index)
            node = self.nodes[name] = {"addr": address(index, 0), "peer": address(index, 1), "http": address(index, 2)}
            node["data_dir"], node["log"] = f"{self.folder}/{name}", f"{self.folder}/{name}.log"
            node["argv"] = ["tessera", "serve", "--name", name, "--zone", f"z{index % zones + 1}", "--data-dir", node["data_dir"]]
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
        done = subprocess.run(["timeout", str(timeout), "tessera", *words, "--addr", addresses], capture_output=True, text=True)
        return done.stdout + done.stderr * bool(done.returncode)

    def signal(self, name, number):
        os.kill(self.nodes[name]["pid"], number)

    def restart(self, name, **more):
        self.nodes[name]["pid"] = self.spawn(self.nodes[name]["argv"], self.nodes[name]["log"], **more)

    def metrics(self, name):
        lines = urllib.request.urlopen(f"http://{self.nodes[name]['http']}/metrics", timeout=5).read().decode().splitlines()
        return {line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in lines if line[:1] not in "#"}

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


zigzag = lambda n: varint(n << 1 ^ n >> 63)
at_least = lambda key, n: field(2, field(1, key) + b"\x20" + zigzag(n))
get = lambda key: field(3, field(1, field(1, key)))
scan = lambda start, end, limit: field(3, field(2, field(1, start) + field(2, end) + b"\x18" + varint(limit)))
put = lambda key, value: field(3, field(3, field(1, key) + field(2, value)))
add = lambda key, n: field(3, field(5, field(1, key) + b"\x10" + zigzag(n)))
account = lambda n: b"acct/%08d" % n
transfer = lambda payer, payee: new_id(payer) + at_least(payer, -(10**15)) + add(payer, -1) + add(payee, 1)


class Load:
    """Open-loop load on TransactStream, from `processes` processes. `make()` gives (kind, request, names of nodes to ask).

    A request that is refused is sent again after `pause`, one that has no answer after `timeout`, both with the same id, for `patience`
    seconds. `counts[second]` counts (kind, what), where what is new, sent, done, gave up, or a gRPC status code."""

    def __init__(self, cluster, make, rate, processes=1, timeout=5.0, pause=None, patience=5.0, zero=None):
        self.counts, self.zero = collections.defaultdict(collections.Counter), zero or time.time()
        self.rate, self.news = multiprocessing.RawValue("d", rate), multiprocessing.Queue()
        work = lambda: self.work(cluster.nodes, make, processes, timeout, pause, patience)
        self.workers = [multiprocessing.get_context("fork").Process(target=work, daemon=True) for _ in range(processes)]
        [worker.start() for worker in self.workers]

    def count(self, what, start, end, kind=None):
        while not self.news.empty():
            second, counts = self.news.get()
            self.counts[second].update(counts)
        return sum(n for second in range(start, end) for (k, w), n in self.counts[second].items() if w == what and kind in (None, k))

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
                try:
                    [answers.append(batch) for batch in channel.stream_stream("/tessera.v1.Store/TransactStream")(iter(outbox.get, None))]
                except grpc.RpcError:
                    pass
                outbox.put(None)
                time.sleep(0.1)

        [threading.Thread(target=talk, args=(name,), daemon=True).start() for name in nodes]
        sent, unanswered, resting, counts = {}, collections.deque(), collections.deque(), collections.Counter()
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


WIDTH, DELAY = 12_500_000, float((sys.argv[1:] or [10])[0])
within = lambda index: account(index * WIDTH + random.randrange(100_000))

with Cluster(6) as cluster:
    replicas = lambda index: cluster.ranges[index]["replicas"]
    victims = [name for name in replicas(3) if name not in replicas(0)][-2:]
    if any(set(victims) <= set(replicas(index)) for index in range(3)):
        sys.exit(2)

    def bystander():
        index = random.randrange(3)
        return index + 1, transfer(within(index), within(index)), [name for name in replicas(index) if name not in victims]

    bystanders = Load(cluster, bystander, 900)
    crossing = Load(cluster, lambda: (0, transfer(within(3), within(0)), victims), 5000)
    time.sleep(4)
    # Range 1 stands still for a moment, so that some transfers are sure to be in flight.
    [cluster.signal(name, signal.SIGSTOP) for name in replicas(0)]
    time.sleep(0.03)
    [cluster.signal(name, signal.SIGSTOP) for name in victims]
    [cluster.signal(name, signal.SIGCONT) for name in replicas(0)]
    crossing.stop()
    time.sleep(DELAY)
    answer = cluster.run("scan", "acct/", "acct/375", "--limit", "5").strip()
    print("the scan:", answer[:200], flush=True)
    time.sleep(max(0, bystanders.zero + 36 + DELAY - time.time()))
    shares = lambda start, end: [bystanders.count("done", start, end, n) / bystanders.count("new", start, end, n) for n in (1, 2, 3)]
    end = int(34 + DELAY)
    before, after = shares(1, end - 30), shares(end - 10, end)
    bystanders.stop()
    for when, found in (("before the scan", before), ("20 to 30 s after it", after)):
        print(f"{when}, of the transfers within ranges 1, 2 and 3 committed:", ", ".join(f"{share:.1%}" for share in found))
    sys.exit(2 if "error" not in answer or min(before) < 0.8 else int(min(after) < min(before) / 2))
