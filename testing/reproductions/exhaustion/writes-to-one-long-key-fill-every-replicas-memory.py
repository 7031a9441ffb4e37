#!/usr/bin/env python3
"""One caller adds 1 to a single counter 120,000 times, 100 requests at a time, on three `--small` nodes. The counter's key has
4,096 bytes, which the contract allows, and is the home key of the requests' ids. A node is then restarted, and left idle.

What must happen: the node needs its usual memory, and 2% of its data on top for indexes (docs/operations.md, Memory; promise 11).
The script allows 300 MiB as the usual memory, where the control takes under 20.

Cause: an outcome's key in RocksDB is its whole home key, with each zero byte doubled, and then the UUID (`append_key` in
crates/store/src/cell.rs). Blocks have 4 KiB (`set_format` and `adopted_tables` in crates/store/src/tables/tuning.rs), so each
outcome gets a block of its own. Neighbours differ only in the UUID, so the index cannot shorten its keys; it has a restart
interval of 1, is not compressed, and stays in memory outside any cache. So each write costs every replica 4 to 8 KiB of
memory, and about as much again in the allocator, for the retention time and across restarts. Rows whose long keys differ only
at their ends do the same for ever. A fix: end a block only once it is some 50 times as long as its last key, or let the
indexes be paged.

CONTROL=1 uses a key of 40 bytes.
"""

import os
import signal
import subprocess
import time

import grpc

from small_disks import Cluster, end, wait_for
from tessera._wire import tessera_pb2 as pb

KEY, WRITES, USUAL_MEBIBYTES = (
    "counter/".ljust(40 if os.environ.get("CONTROL") else 4096, "x").encode(),
    120_000,
    300,
)


def add_one():
    uuid = (int(time.time() * 1000) << 8 | 0x70).to_bytes(7, "big") + os.urandom(9)
    return pb.TransactRequest(
        id=pb.RequestId(home_key=KEY, uuid=uuid),
        operations=[pb.Operation(add=pb.Add(key=KEY, delta=1, quiet=True))],
    )


with Cluster(3, ["--small"], "4g") as cluster:
    cluster.found("--ranges", "1")
    node, committed, deadline = cluster.nodes[0], 0, time.monotonic() + 200
    stream = grpc.insecure_channel(node.address).stream_stream(
        "/tessera.v1.Store/TransactStream", None, pb.ResponseBatch.FromString
    )
    while committed < WRITES and time.monotonic() < deadline:
        requests = [pb.TaggedRequest(request=add_one(), timeout_ms=5000) for _ in range(100)]
        for batch in stream(iter([pb.RequestBatch(requests=requests).SerializeToString()]), timeout=30):
            committed += sum(
                answer.response.outcome.verdict == pb.VERDICT_COMMITTED for answer in batch.responses
            )
    print(
        f"{committed} adds have committed, and the nodes take {[it.mebibytes('RssAnon') for it in cluster.nodes]} MiB"
    )

    node.stop(signal.SIGTERM)
    node.start()
    if not wait_for(node.is_ready, 40):
        end(2, "the node did not start again")
    time.sleep(15)
    data, memory = (
        int(subprocess.check_output(["du", "-sm", node.data]).split()[0]),
        node.mebibytes("RssAnon"),
    )
    print(
        *(line for line in node.http("/metrics").splitlines() if line.startswith("tessera_table_index_bytes"))
    )
    found = f"restarted and idle, a node with one row and {data} MiB of files takes {memory} MiB"
    if memory > USUAL_MEBIBYTES + data * 0.02:
        end(1, f"BUG: {found}")
    end(0, found) if committed >= WRITES else end(2, f"too few writes: {found}")
