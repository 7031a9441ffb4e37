#!/usr/bin/env python3
"""Three nodes that each see a memory limit of 1 GiB (MEMORY, in MiB; 0 for none) hold 64 values of 1 MB in 32 ranges. Each
node is sent one message of 500 transactions (COUNT), of 65 kB in all. Each appends one byte to three of the values, and has a
timeout of five seconds. Nothing more is sent, and every caller has its answer, mostly "unknown", within about six seconds.

What must happen: what cannot be done in time is refused, and nothing piles up (promise 11). So a minute after the last answer,
every value can be read again.

What happens: over 1,100 of them end as unknown, and no key can be read a minute later. With four ranges, nearly all of
it is refused (journal/bugs/a-burst-of-appends-locks-its-keys.md). The time depends on the machine, since each node is busy.

Cause: both bounds in crates/protocol/src/flow/admission/appends.rs are for one range. Each range votes for 64 attempts without
knowing their sizes (`UNFINISHED_FEW`), and for 64 MiB beside them. So a node with a few dozen ranges still owes gigabytes.

CONTROL=1 sends 5 transactions to each node. WATCH is the minute, in seconds.
"""

import collections
import concurrent.futures
import os
import random
import time

import grpc

from small_disks import Cluster, announce_memory, end, wait_for
from tessera import Client, Error, Transaction
from tessera._transaction import seal
from tessera._wire import tessera_pb2 as pb

MEMORY, WATCH = int(os.environ.get("MEMORY", 1024)), int(os.environ.get("WATCH", 60))
COUNT = 5 if os.environ.get("CONTROL") else int(os.environ.get("COUNT", 500))
KEYS = [f"k{n:02}" for n in range(64)]


def burst():
    appends = (
        Transaction().append(a, "x").append(b, "x").append(c, "x")
        for a, b, c in (random.sample(KEYS, 3) for _ in range(COUNT))
    )
    return pb.RequestBatch(
        requests=[pb.TaggedRequest(request=seal(it)[2], timeout_ms=5000) for it in appends]
    ).SerializeToString()


def send(address, message):
    stream = grpc.insecure_channel(address).stream_stream(
        "/tessera.v1.Store/TransactStream", None, pb.ResponseBatch.FromString
    )
    answers = (answer for batch in stream(iter([message]), timeout=60) for answer in batch.responses)
    return collections.Counter(answer.failure.message.partition(";")[0] or "answered" for answer in answers)


def is_locked(key):
    try:
        return client.transact(Transaction().get(key), timeout=3) is None
    except Error:
        return True


def figure(name):
    return next(
        float(line.split()[-1])
        for line in cluster.nodes[0].http("/metrics").splitlines()
        if line.startswith(name + " ")
    )


if MEMORY:
    announce_memory(MEMORY)
with Cluster(disk_size="2g") as cluster, concurrent.futures.ThreadPoolExecutor(16) as pool:
    cluster.found("--ranges", "1", *(word for key in KEYS[2::2] for word in ("--split-at", key)))
    if MEMORY and figure("tessera_memory_limit_bytes") != MEMORY << 20:
        end(2, "the nodes do not see the limit")
    client = Client(cluster.addresses)
    for key in KEYS:
        client.transact(Transaction().put(key, os.urandom(1_000_000)), timeout=30)
    time.sleep(2)
    print(
        "answers:",
        dict(sum(pool.map(send, cluster.addresses, [burst() for _ in cluster.nodes]), collections.Counter())),
    )
    began, cpu, records = time.monotonic(), figure("process_cpu_seconds_total"), figure("tessera_records")
    wait_for(lambda: time.sleep(1) or figure("tessera_records") < 20, WATCH)
    took = time.monotonic() - began
    print(
        f"in {took:.0f} s without requests, n1 went from {records:.0f} to {figure('tessera_records'):.0f} records,",
        f"on {(figure('process_cpu_seconds_total') - cpu) / took:.0%} of a core",
    )
    locked = sum(pool.map(is_locked, KEYS))
    end(1, f"BUG: {locked} of {len(KEYS)} keys still cannot be read") if locked else end(
        0, "every key can be read"
    )
