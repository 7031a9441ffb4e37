#!/usr/bin/env python3
"""A transaction puts a key, gets nearly 4 MiB, and ends with a scan whose start has reached its end, as the contract allows.

What must happen: an answer has up to 4 MiB, and what goes over a limit applies nothing (promise 27).

What happens: it commits, and its answer is over 4 MiB, which a gRPC client with the default limit cannot take.

Cause: `Counting::frames` (crates/protocol/src/evaluate/sizes.rs) counts the results up to the last operation of any share.
A scan of an empty span is in no share, so those at the end are left out, at two bytes each.

CONTROL=1 has the scan first.
"""

from small_cluster import CONTROL, Cluster, need, pb, play, puts, verdict, wire_id
from tessera import RequestId

LIMIT = 4 << 20


def story():
    cluster = Cluster(3, zones="abc")
    cluster.found({"": None})
    for key in "abc":
        cluster.commit("n1", puts({key: bytes(1 << 20)}))
    steps = [{"put": {"key": b"paid"}}, *({"get": {"key": key.encode()}} for key in "abcd")]
    steps.insert(0 if CONTROL else len(steps), {"scan": {"start": b"z", "end": b"z", "limit": 1}})

    def run(size):
        cluster.commit("n1", puts({"d": bytes(size)}))
        return cluster.transact("n1", pb.TransactRequest(id=wire_id(RequestId.new("a")), operations=steps))

    small = run(1_000_000)
    need(verdict(small) == "COMMITTED", "the smaller transaction does not commit")
    large = run(1_000_000 + LIMIT + 1 - small.ByteSize())
    need(type(large) is not str, large)
    return large.ByteSize() <= LIMIT, f"it is {verdict(large)}, with an answer of {large.ByteSize()} bytes"


play(story)
