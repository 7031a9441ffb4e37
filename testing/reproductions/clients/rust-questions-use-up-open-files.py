#!/usr/bin/env python3
"""One range has lost its majority. An application has 1,024 open files, as under systemd, and 400 unknown payments on that
range. It keeps asking for their outcomes, as the guide and the wallet do. Meanwhile it pays on a healthy range.

What must happen: nothing piles up, and a stalled range takes no room from the rest (promises 46 and 110, read widely).

What happens: each of the Rust client's questions holds about ten sockets of its own. The process reaches its limit of
files, which its own work needs too. The payment has so far always got through. Go, Java and Python hold 10 to 40 files in all.

Cause: `Cluster::race` in crates/client/src/cluster.rs asks each address that is listed again (three times each seed, and the
informants) on a new connection, for each call, and keeps it until the deadline.

CONTROL=1 asks no questions. CLIENT=go, java or python runs another client.
"""

import os
import queue
import signal
import time

from client_drivers import drivers
from scene import CONTROL, FOLDER, Cluster, background, end, spawn
from tessera import Client, RequestId

command, cluster = drivers(FOLDER)[os.environ.get("CLIENT", "rust")], Cluster(6, init=["--ranges", 6])
client = Client(cluster.addresses)
routing = client._cluster.routing
holders = {start.decode() + "k": set(routing.replicas_of(start + b"k")) for start in routing.starts}
stalled, healthy = next((a, b) for a in holders for b in holders if len(holders[a] - holders[b]) >= 2)
client.put(healthy, "100")
application = spawn(
    "prlimit", "--nofile=1024", *command, cluster.addresses, 10_000, stdin=-1, stdout=-1, text=True, bufsize=1
)
payments = queue.Queue()


def ask(tag, verb, payer, uuid):
    application.stdin.write(f"{tag} {verb} {payer} {payer}/to {payer}/count {uuid}\n")


def listen():
    for line in application.stdout:
        tag, answer = line.strip().split(maxsplit=1)
        payments.put(answer) if tag == "0" else ask(1, "outcome", stalled, answer.split()[1])


background(listen)
ask(0, "pay", stalled, "-"), payments.get(timeout=30)
for number in cluster.numbers:
    if cluster.address(number) in sorted(holders[stalled] - holders[healthy])[:2]:
        cluster.signal(number, signal.SIGSTOP)
for _ in range(0 if CONTROL else 400):
    ask(1, "outcome", stalled, RequestId.new(stalled).uuid), time.sleep(0.025)
time.sleep(2)
files = len(os.listdir(f"/proc/{application.pid}/fd"))
began = time.monotonic()
ask(0, "pay", healthy, "-")
answer, took = payments.get(timeout=30), time.monotonic() - began
client.get(healthy)
end(
    int(answer != "committed" or files > 900),
    f"{files} open files; the payment on the healthy range, after {took:.1f} s: {answer}",
)
