#!/usr/bin/env python3
"""A transaction reads four values of just under 1 MiB, and adds to a balance. It reads less than 4 MiB, and its encoded
answer would be over 7,000 bytes short of 4 MiB.

What must happen: it commits. The contract allows "an answer up to 4 MiB", and each limit is exact (promise 27).

What happens: it is OPERATION_FAILED, which is final for its id.

The cause: `ENTRIES_BYTES_MAX` (crates/protocol/src/evaluate.rs) keeps 10,000 bytes for the frames of 1,000 results, however
few the transaction has, and `entry_bytes` rounds each entry up.

A fix: count the frames of the operations that there are, or state the limit in the contract as it is counted.

CONTROL=1 makes each value 1,000 bytes shorter.
"""

import os
import sys

from relayed_nodes import Cluster, add, get, new_id, not_staged, pb, put

KEYS, VALUE = (
    [b"file/%d" % number for number in range(4)],
    b"x" * (2**20 - (3000 if os.environ.get("CONTROL") else 2000)),
)

with Cluster("abc") as cluster:
    cluster.found()
    node = cluster.nodes[0]
    for key in KEYS:
        last = node.run(put(key, VALUE), id=new_id(key))
    results = [node.run(get(key)).results[0] for key in KEYS] + [pb.OperationResult()]
    spare = 4 * 2**20 - pb.TransactResponse(outcome=last.outcome, results=results).ByteSize()
    if spare < 1000:
        not_staged("the answer would be too near the limit")
    outcome = node.run(*map(get, KEYS), add(b"fee", 1, quiet=True), id=new_id(b"fee")).outcome
    if outcome.verdict != pb.VERDICT_COMMITTED:
        print(
            f"BUG: an answer {spare} bytes under the limit gave {pb.Verdict.Name(outcome.verdict)} at operation {outcome.failed_index}"
        )
        sys.exit(1)
    print(f"RIGHT: an answer {spare} bytes under the limit was given")
