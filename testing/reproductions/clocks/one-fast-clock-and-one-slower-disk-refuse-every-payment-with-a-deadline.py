#!/usr/bin/env python3
"""Three nodes run in three zones, and all are up and reach each other. One has a wall clock that is an hour fast. Another has
a disk whose syncs take 20 ms. Payments have a deadline that is ten minutes away, and each is sent by the Python client.

What must happen: the payments commit. A deadline is refused only "while no majority agrees that it lies ahead"
(docs/promises.md, 10), and here two of three replicas do. A range commits while a majority of it works (7).

What happens: nearly every call, to any node, is refused with ABORTED, "the nodes' clocks disagree", for as long as the
clock is wrong. Payments without a deadline commit.

The cause: the fast replica's refusal (`Objection::InDoubt`, replica/acceptor/voter.rs) needs no sync, and so comes first. With
one vote beside it the count `is_split`, and the coordinator waits only `last_vote_wait`, 1 to 10 ms, for the vote that would
make the quorum. `Proposer::on_timeout` then proposes *invalid*, and `TimeInDoubt` ends the call. Each resend meets the same.
A third replica that is merely further away has the same effect on the calls to the other two.

CONTROL=1 leaves the clock right.
"""

import tessera
from machines import CONTROL, Cluster, add, end, grpc, new_id, now_ms, pb, say, time

with Cluster("abc", preload=True) as cluster:
    cluster.found()
    fast, _, slower = cluster.nodes
    fast.run(add(b"acct/bob", 1), id=new_id(b"acct/bob"))
    slower.set(sync=0.02)
    fast.set(wall=0 if CONTROL else 3600)
    time.sleep(3)
    refused = 0
    for node in cluster.nodes:
        for guards in [], [pb.Guard(before_unix_ms=now_ms() + 600_000)]:
            answers = [
                node.call(add(b"acct/bob", 1), guards=guards, id=new_id(b"acct/bob")) for _ in range(50)
            ]
            errors = [answer for answer in answers if isinstance(answer, grpc.RpcError)]
            refused += len(errors) if guards else 0
            kind = "with" if guards else "without"
            say(
                f"{node.name} refused {len(errors)} of 50 {kind} a deadline", *{it.details() for it in errors}
            )
    failed = 0
    with tessera.Client([node.address for node in cluster.nodes]) as client:
        for _ in range(3):
            began = time.monotonic()
            try:
                payment = tessera.Transaction().if_before(now_ms() + 600_000).add("acct/bob", 1)
                say("committed:", client.transact(payment).committed, f"{time.monotonic() - began:.2f} s")
            except tessera.Error as error:
                failed += 1
                say(repr(error), f"{time.monotonic() - began:.2f} s")
    if failed or refused > 75:
        end(
            1,
            f"{refused} of 150 calls were refused and {failed} of 3 payments given up, with two right clocks",
        )
    end(0, "every payment committed")
