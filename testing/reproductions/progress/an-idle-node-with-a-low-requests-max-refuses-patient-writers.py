#!/usr/bin/env python3
"""An idle node with a low --requests-max refuses patient writers at once, although nobody is waiting.

Three nodes have `--requests-max 48`. Each is sent one batch of 16 puts that would wait a minute, and refuses most as
overload. The contract refuses a request with a deadline only if its answer would come too late, or too many are
waiting.

A node lets up to 16 requests begin if there is room for one, and turns away those beyond its window instead of lining
them up.

With CONTROL=1 the nodes have the default setting.
"""

import queue
import time

import grpc

from small_cluster import CONTROL, need, play, puts
from tessera._wire import tessera_pb2 as pb
from watched_cluster import WatchedCluster

BATCH = 16


def refusals(cluster: WatchedCluster, node: str) -> int:
    call = cluster.channels[node].stream_stream(
        "/tessera.v1.Store/TransactStream", pb.RequestBatch.SerializeToString, pb.ResponseBatch.FromString
    )
    requests = [
        {"tag": n, "request": puts({f"acct/{node}/{n}": 1}), "timeout_ms": 60_000} for n in range(BATCH)
    ]
    batches, answers = queue.Queue(), []
    batches.put(pb.RequestBatch(requests=requests))
    for batch in call(iter(batches.get, None), timeout=20):
        answers += batch.responses
        if len(answers) == BATCH:
            batches.put(None)
    codes = [it.failure.code for it in answers if it.HasField("failure")]
    need(set(codes) <= {grpc.StatusCode.RESOURCE_EXHAUSTED.value[0]}, f"the cluster is not healthy: {codes}")
    return len(codes)


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(3, [] if CONTROL else ["--requests-max", "48"], small=True).init()
    cluster.commit("n1", puts({"ready": 1}))
    time.sleep(2)
    refused = sum(refusals(cluster, node) for node in cluster.ports)
    return refused == 0, f"{refused} of {3 * BATCH} puts that would wait a minute were refused as overload"


play(story)
