#!/usr/bin/env python3
"""On 30 ranges, a transaction has a premise that fails, a put, and 900 scans of all keys, which reach over 20,000 ranges between them.

What must happen: it fails with FAILED_PRECONDITION and its id gets no outcome, since operations run only if every guard holds
(proto/tessera.proto, Guard.premise). So a second, smaller try under the same id commits.

Cause: `failing` (crates/protocol/src/coordinator/reach.rs) replaces such a request by one that always fails, and drops its guards.
So the id ends as OPERATION_FAILED for good, as it also does where GUARD_FAILED is due.
A fix: keep the guards in the stand-in, or let the contract say that this limit comes before them.

CONTROL=1 has 600 scans.
"""

import os

import grpc

from small_disks import Cluster, end
from tessera import Transaction
from tessera._transaction import seal
from tessera._wire import tessera_pb2 as pb

with Cluster(3, ["--small"]) as cluster:
    cluster.found("--ranges", "30")
    call = grpc.insecure_channel(cluster.addresses[0]).unary_unary(
        "/tessera.v1.Store/Transact", None, pb.TransactResponse.FromString
    )
    put, answers = seal(Transaction().put("a", "1"))[2], []
    for premise, scans in (b"old", 600 if os.environ.get("CONTROL") else 900), (b"", 0):
        operations = [*put.operations, *[pb.Operation(scan=pb.Scan(limit=1))] * scans]
        request = pb.TransactRequest(
            id=put.id, guards=[pb.Guard(key=b"a", premise=premise)], operations=operations
        )
        try:
            answers.append(pb.Verdict.Name(call(request.SerializeToString(), timeout=30).outcome.verdict))
        except grpc.RpcError as error:
            answers.append(error.code().name)
    if "VERDICT_OPERATION_FAILED" in answers:
        end(1, f"BUG: the two tries got {answers}")
    end(0 if answers == ["FAILED_PRECONDITION", "VERDICT_COMMITTED"] else 2, f"the two tries got {answers}")
