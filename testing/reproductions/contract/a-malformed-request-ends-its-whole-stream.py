#!/usr/bin/env python3
"""One batch on a stream has three requests. The second has a readable tag, but its `TransactRequest` is not valid protobuf: an
operation is sent as a number. The other two are sound puts.

What must happen: a malformed request fails alone, with INVALID_ARGUMENT under its tag, and each of the others is answered
(proto/tessera.proto, Store and Failure).

Cause: `tagged_request` (crates/api/src/decode.rs) passes an error within field 2 on as an error of the batch, although the
field's length and the tag are known. `Batch::take` then drops the rest of the batch, and `Exchange::admit`
(crates/server/src/stream.rs) ends the stream without the mark of a refusal, so the sound requests behind it are unknown.
A fix: take field 2 as bytes, and keep its error as that request's. Or let the contract say that bad protobuf ends a stream.

CONTROL=1 makes the second request malformed by an operation that has no kind.
"""

import os

import grpc

from small_disks import Cluster, end
from tessera import Transaction
from tessera._transaction import seal
from tessera._wire import tessera_pb2 as pb


def sound(tag):
    return pb.RequestBatch(
        requests=[pb.TaggedRequest(tag=tag, request=seal(Transaction().put("a", "1"))[2])]
    ).SerializeToString()


with Cluster(3, ["--small"]) as cluster:
    cluster.found("--ranges", "1")
    malformed, codes = (
        b"\x0a\x06\x08\x02\x12\x02" + (b"\x1a\x00" if os.environ.get("CONTROL") else b"\x18\x01"),
        {},
    )
    stream = grpc.insecure_channel(cluster.addresses[0]).stream_stream(
        "/tessera.v1.Store/TransactStream", None, pb.ResponseBatch.FromString
    )
    try:
        for batch in stream(iter([sound(1) + malformed + sound(3)]), timeout=30):
            codes |= {answer.tag: answer.failure.code for answer in batch.responses}
    except grpc.RpcError as error:
        print(f"the stream ended with {error.code().name}: {error.details()}")
    end(0, "it failed alone") if len(codes) == 3 and codes[2] == 3 else end(
        1, f"BUG: only the tags {sorted(codes)} were answered"
    )
