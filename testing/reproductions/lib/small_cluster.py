"""A few nodes as processes of their own, and the faults that scripts share."""

import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
import traceback
from pathlib import Path
from typing import ClassVar

import grpc
import xxhash

from forging import forge_seals
from tessera import RequestId
from tessera._wire import admin_pb2
from tessera._wire import tessera_pb2 as pb

CONTROL = os.environ.get("CONTROL") == "1"
# Longer than an idle range takes to compare and forget its attempts.
FORGETTING = 7
NOISE = 40_000
CHANNEL = [
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 100),
    ("grpc.max_receive_message_length", 8 << 20),
]


class NotStaged(Exception):
    pass


def need(condition, why):
    if not condition:
        raise NotStaged(why)
    return condition


def until(seconds, test, pause=0.1):
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(pause)
    return result


def play(story):
    """The story returns whether Tessera behaved rightly, and its verdict in words."""
    try:
        right, words = story()
        code, words = int(not right), ("right: " if right else "BUG: ") + words
    except NotStaged as error:
        code, words = 2, f"not staged: {error}"
    except Exception:
        code, words = 2, f"{traceback.format_exc()}not staged: the script failed"
    for cluster in Cluster.all:
        cluster.close()
    print(words, flush=True)
    os._exit(code)


def wire_id(id):
    return {"home_key": id.home_key, "uuid": id.uuid.bytes}


def payment(payer, payee, amount, quiet=True):
    """A guarded transfer, and its id."""
    id, payer, payee = RequestId.new(payer), payer.encode(), payee.encode()
    adds = [
        {"add": {"key": key, "delta": delta, "quiet": quiet}}
        for key, delta in ((payer, -amount), (payee, amount))
    ]
    return pb.TransactRequest(
        id=wire_id(id), guards=[{"key": payer, "at_least": amount}], operations=adds
    ), id


def puts(rows):
    operations = [
        {"put": {"key": key.encode(), "value": value if type(value) is bytes else str(value).encode()}}
        for key, value in rows.items()
    ]
    return pb.TransactRequest(id=wire_id(RequestId.new(next(iter(rows)))), operations=operations)


def verdict(answer):
    return answer if type(answer) is str else pb.Verdict.Name(answer.outcome.verdict).removeprefix("VERDICT_")


class Cluster:
    all: ClassVar[list] = []
    # The nodes that commands are told of, if not all that run.
    reachable = None

    def __init__(self, count, flags=(), zones="a", archive=None, small=True):
        self.folder, self.processes, self.channels = Path(tempfile.mkdtemp()), {}, {}
        first = int(os.environ.get("PORT", 11000)) + 100 * len(Cluster.all)
        self.ports = {f"n{n + 1}": first + 3 * n for n in range(count)}
        self.zones = {node: zones[n % len(zones)] for n, node in enumerate(self.ports)}
        self.archive = archive or f"file://{self.folder}/archive"
        self.flags = [*["--small"] * small, "--archives", self.archive, *flags]
        Cluster.all.append(self)
        self.start(*self.ports, wait=False)

    def close(self):
        self.kill(*self.processes)
        if os.environ.get("KEEP"):
            print("the logs are in", self.folder)
        else:
            shutil.rmtree(self.folder, ignore_errors=True)

    def address(self, node):
        return f"127.0.0.1:{self.ports[node]}"

    def wrapper(self, node):
        """The words before a node's command."""
        return []

    def start(self, *nodes, wait=True):
        for node in nodes:
            join = ",".join(f"127.0.0.1:{port + 1}" for other, port in self.ports.items() if other != node)
            words = [
                "serve",
                "--name",
                node,
                "--zone",
                self.zones[node],
                "--data-dir",
                self.folder / node,
                "--listen",
                self.address(node),
                "--join",
                join,
            ]
            with open(self.folder / f"{node}.log", "a") as log:
                self.processes[node] = subprocess.Popen(
                    [*self.wrapper(node), "tessera", *words, *self.flags], stdout=log, stderr=log
                )
            self.channels[node] = grpc.insecure_channel(self.address(node), CHANNEL)
        if wait:
            self.await_serving(*nodes)

    def await_serving(self, *nodes):
        for node in nodes:
            need(
                until(40, lambda node=node: getattr(self.report(node), "serving", False)),
                f"{node} does not serve",
            )

    def signal(self, number, *nodes):
        for node in nodes:
            self.processes[node].send_signal(number)

    def kill(self, *nodes):
        self.signal(signal.SIGKILL, *nodes)
        for node in nodes:
            self.processes[node].wait()

    def stop(self, node):
        self.signal(signal.SIGTERM, node)
        return self.processes[node].wait(60)

    def run(self, *words, timeout=60):
        nodes = self.reachable or [node for node, process in self.processes.items() if process.poll() is None]
        up = map(self.address, nodes)
        return subprocess.run(
            ["timeout", str(timeout), "tessera", *map(str, words), "--addr", ",".join(up)],
            capture_output=True,
            text=True,
        )

    def must(self, *words, **more):
        done = self.run(*words, "--json", **more)
        need(
            done.returncode == 0,
            f"`tessera {' '.join(map(str, words))}` ends with {done.returncode}: {done.stderr[-400:]}",
        )
        return json.loads(done.stdout)

    def found(self, ranges, system=None, flags=()):
        """`ranges` gives the first key of each range, which is "" for the first, and its nodes. The autopilot is paused."""
        splits = (word for key in ranges if key for word in ("--split-at", key))
        self.must("init", "--ranges", 1, *splits, *flags)
        self.must("settings", "--autopilot", "paused")
        for it, wanted in zip(self.must("status")["ranges"], [*ranges.values(), system], strict=False):
            wanted = set(wanted.split() if wanted else it["replicas"])
            for old, new in zip(
                sorted(set(it["replicas"]) - wanted), sorted(wanted - set(it["replicas"])), strict=False
            ):
                self.must("range", "move", it["id"], "--from", old, "--to", new)

    def begin(self, node, method, request, answer, timeout):
        call = self.channels[node].unary_unary(
            f"/tessera.v1.{method}", response_deserializer=answer.FromString
        )
        return call.future(request.SerializeToString(), timeout=timeout)

    def call(self, *arguments):
        """The answer, or the name of the error."""
        try:
            return self.begin(*arguments).result()
        except grpc.RpcError as error:
            return error.code().name

    def transact(self, node, request, timeout=8):
        return self.call(node, "Store/Transact", request, pb.TransactResponse, timeout)

    def settle(self, node, request, seconds=30):
        """Sends a request again under its id until it has a verdict, as a client does. None if it gets none."""
        return (
            until(
                seconds, lambda: type(answer := self.transact(node, request)) is not str and verdict(answer)
            )
            or None
        )

    def commit(self, node, request):
        need(self.settle(node, request) == "COMMITTED", "a write does not commit")

    def outcome(self, node, id, peek):
        return verdict(
            self.call(
                node,
                "Store/GetOutcome",
                pb.GetOutcomeRequest(id=wire_id(id), peek=peek),
                pb.GetOutcomeResponse,
                8,
            )
        )

    def get(self, node, key):
        """The number in a key, or the name of the error."""
        answer = self.transact(node, pb.TransactRequest(operations=[{"get": {"key": key.encode()}}]))
        return answer if type(answer) is str else sum(int(entry.value) for entry in answer.results[0].entries)

    def report(self, node):
        return self.call(node, "Admin/Report", admin_pb2.ReportRequest(), admin_pb2.ReportResponse, 2)

    def count(self, node, event):
        return getattr(self.report(node), "counters", {}).get(event, 0)

    def disputes(self, *nodes):
        return [
            dispute
            for node in nodes
            for it in getattr(self.report(node), "ranges", ())
            for dispute in it.disputes
        ]

    def open_accounts(self, node, balances, others=None):
        """Noise on either side makes each balance the first row of a block that is not compressed."""
        noise = {beside: random.randbytes(NOISE) for key in balances for beside in (key[:-1], key + "/notes")}
        self.commit(node, puts(balances | noise | (others or {})))
        time.sleep(FORGETTING)

    def plant(self, node, keys, right, wrong):
        """Gives a node wrong rows with valid checksums, as a bit does that flips before a row is stored."""
        self.stop(node)
        tables = list((self.folder / node).glob("current/store/rows-v*/*.sst"))
        for key in keys:
            need(
                sum(
                    change_row(path, key.encode(), str(right).encode(), str(wrong).encode())
                    for path in tables
                ),
                f"no table has {key}",
            )
        self.start(node)
        time.sleep(1)

    def leave_in_doubt(self, request, coordinator, *fellows):
        """The replicas of one of the request's ranges freeze, the last of them just after it has asked the other range for votes."""
        self.report(coordinator)
        self.signal(signal.SIGSTOP, *fellows)
        self.doubtful = self.begin(coordinator, "Store/Transact", request, pb.TransactResponse, 300)
        time.sleep(0.025)
        self.signal(signal.SIGSTOP, coordinator)

    def is_stuck(self, node, id):
        time.sleep(2.5)
        stuck = self.call(node, "Admin/Stuck", admin_pb2.StuckRequest(limit=100), admin_pb2.StuckResponse, 2)
        return any(it.uuid == id.uuid.bytes for it in getattr(stuck, "attempts", ()))


def change_row(path, key, right, wrong):
    table = bytearray(path.read_bytes())
    at = next(
        (at for at in range(3, len(table)) if table.startswith(key, at) and right in table[at : at + 80]),
        None,
    )
    if at is None:
        return False

    def word(at):
        return int.from_bytes(table[at : at + 4], "little")

    block, row, value = at - 3, at + len(key) + 8, table.index(right, at)
    salts = {0, word(len(table) - 44) + block, word(len(table) - 44) ^ block}

    def hashed(end, salt):
        return xxhash.xxh3_64_intdigest(bytes(table[block:end])) + salt & 0xFFFFFFFF

    ends = [*range(value, value + 900), *range(at + NOISE, at + NOISE + 900)]
    for end, salt in ((end, salt) for end in ends for salt in salts if hashed(end, salt) == word(end + 1)):
        table[value : value + len(right)] = wrong
        own = xxhash.xxh3_64_intdigest(
            bytes(table[row : value + len(right)]), seed=xxhash.xxh3_64_intdigest(key)
        )
        table[value + len(right) : value + len(right) + 4] = (own & 0xFFFFFFFF).to_bytes(4, "little")
        table[end + 1 : end + 5] = hashed(end, salt).to_bytes(4, "little")
        with open(path, "r+b") as file:
            file.write(table)
        forge_seals(path)
        return True
    return False
