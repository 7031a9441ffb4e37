#!/usr/bin/env python3
"""Three nodes, none of which fails. For a moment their packets take 42 ms, and meanwhile a balance is read five times. All
five reads are answered, and the network is quick again. A tenth of a second later, one payment goes to that balance, and
one to its neighbour in the same range.

What must happen: both payments take a few milliseconds. Nothing is under way, and "nothing is locked while the
application's code runs" (promise 29).

What happens: the payment to the balance that was read takes up to a second, and so does every other writer of that key. The
same follows whenever a single read takes 80 to 100 ms for any reason, as on a busy machine.

The cause: after `read_patience` (80 ms), `Coordinator::on_timer` gives the read an attempt. The replica drops its own read
only at its next tick (`Executor::expire_reads`), up to 20 ms later. If it answers in between, `Coordinator::on_read`
(crates/protocol/src/coordinator/answer.rs) finishes the call, and `finish` drops the attempt while that is undecided. It
has its votes and stands in the key's queue on every replica. Its coordinator is alive, so they recover it only after
`proposer_patience`, which is a second. `give_up_if_unevaluated` avoids just this.

A fix: have `on_read` pass over a call that has an attempt, as `on_read_turned_down` does.

CONTROL=1 leaves the reads out.
"""

import os
import sys
import time

from relayed_nodes import Cluster, add, get, new_id, not_staged, pb, put

ROUNDS, READ, OTHER = 20, b"acct/1", b"acct/2"


def pay(node, key):
    began = time.monotonic()
    node.run(add(key, 1), id=new_id(key))
    return round((time.monotonic() - began) * 1000)


with Cluster("abc") as cluster:
    relays = [node.behind_a_relay() for node in cluster.nodes]
    cluster.found("--ranges", "1")
    reader, payer, _ = cluster.nodes
    payer.run(put(READ, b"0"), put(OTHER, b"0"), id=new_id(READ))
    calm = locked = 0
    for _ in range(ROUNDS):
        for relay in relays:
            relay.delay = 0.042
        reads = []
        for _ in range(0 if os.environ.get("CONTROL") else 5):
            reads.append(reader.transact.future(pb.TransactRequest(operations=[get(READ)]), timeout=10))
            time.sleep(0.004)
        time.sleep(0.15)
        answered = not any([read.exception() for read in reads])
        for relay in relays:
            relay.delay = 0
        time.sleep(0.1)
        other, read = pay(payer, OTHER), pay(payer, READ)
        print(f"the neighbour was paid in {other} ms, and the balance in {read} ms")
        calm += answered and other < 100
        locked += answered and other < 100 and read > 500
    if locked >= 3:
        print(
            f"BUG: in {locked} of {calm} rounds, a key stayed locked for over half a second after its reads were answered"
        )
        sys.exit(1)
    if calm < ROUNDS / 2:
        not_staged("the machine is too slow to tell")
    print(f"RIGHT: {calm - locked} of {calm} payments did not wait")
