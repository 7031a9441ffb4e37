#!/usr/bin/env python3
"""Six nodes. n1 to n3 hold the payees' range and a bystander's, and n4 to n6 the payer's. The payer's nodes freeze in a run
of transfers with quiet adds, so that eight payees' balances are in doubt. Those are then read through n1, 1,500 times in all
within a second and a half, and each time with a deadline of 5 s. Another account in their range pays 20 times a second.
Meanwhile the bystander pays within its own range, four times a second, through n1 and with a deadline of a second.

What must happen: the bystander's payments commit. Their range has all its replicas, and "other keys carry on, unless
stalled calls fill a node (twice `--requests-max`...)", which is 8,192 calls (docs/promises.md, 7).

What happens: some 512 reads fill n1, which refuses the payments as overload until the reads time out after 5 s.

The cause: `Coordinator::on_read_turned_down` (crates/protocol/src/coordinator/reads.rs) lets one read of a tallied key have
an attempt, and parks the others in `next_reads` or `readers` with no timer. `Coordinator::on_timer` (timeouts.rs) counts as
stalled only the call that has the attempt, and its riders. So the parked reads keep their places in the node's window, which
has `--requests-max` / 8 of them unless much other traffic has widened it, and the node takes no request for any range.
Reads without a deadline do the same on a single key, and with no other traffic in the range.

A fix: when that attempt stalls, count the reads that wait for it as stalled too, and those that join them later.

CONTROL=1 makes the adds exact. Each read then has an attempt of its own, and gives up its place when it stalls.
"""

import collections
import os
import queue
import signal
import sys
import threading
import time

from relayed_nodes import Cluster, add, get, grpc, new_id, not_staged, pb, put
from tessera._wire import admin_pb2 as admin

PAYEES, BYSTANDER, PAYER = [b"a/%d" % number for number in range(8)], b"h/1", b"z/1"
WARM_UP, TRANSFER, READ, TRICKLE = range(4)
QUIET = not os.environ.get("CONTROL")

with Cluster("abcdef") as cluster:
    cluster.found("--ranges", "1", "--split-at", "h", "--split-at", "z")
    cluster.command("settings", "--autopilot", "paused")
    node, near, far = cluster.nodes[0], {"n1", "n2", "n3"}, {"n4", "n5", "n6"}
    routing = node.channel.unary_unary("/tessera.v1.Admin/Routing", bytes, admin.RoutingResponse.FromString)
    routes = routing(b"", timeout=10, wait_for_ready=True)
    for span, wanted in zip(routes.ranges, [near, near, far], strict=False):
        holders = {routes.nodes[index].name for index in span.replicas}
        for leaver, taker in zip(holders - wanted, wanted - holders, strict=False):
            cluster.command("range", "move", str(span.id), "--from", leaver, "--to", taker)
    node.run(*[put(key, b"100") for key in [*PAYEES, PAYER]], id=new_id(PAYER))

    batches, answers = queue.SimpleQueue(), collections.Counter()

    def receive():
        try:
            for batch in node.stream(iter(batches.get, None)):
                answers.update((response.tag, response.failure.code) for response in batch.responses)
        except grpc.RpcError:
            pass

    def send(tag, requests):
        batches.put(
            pb.RequestBatch(
                requests=[pb.TaggedRequest(tag=tag, request=one, timeout_ms=5000) for one in requests]
            )
        )

    def read(tag, times):
        for _ in range(times):
            send(tag, [pb.TransactRequest(operations=[get(key)]) for key in PAYEES])
            time.sleep(0.008)

    threading.Thread(target=receive, daemon=True).start()
    read(WARM_UP, 30)
    legs = [add(PAYER, -len(PAYEES), QUIET), *(add(key, 1, QUIET) for key in PAYEES)]
    for _ in range(200):
        send(TRANSFER, [pb.TransactRequest(id=new_id(PAYER), operations=legs)])
        time.sleep(0.0005)
    for frozen in cluster.nodes[3:]:
        frozen.process.send_signal(signal.SIGSTOP)
    time.sleep(0.4)

    def trickle():
        for _ in range(140):
            send(TRICKLE, [pb.TransactRequest(id=new_id(b"b"), operations=[add(b"b", 1)])])
            time.sleep(0.05)

    threading.Thread(target=trickle, daemon=True).start()
    threading.Thread(target=read, args=(READ, 188), daemon=True).start()
    end, paid, failed = time.monotonic() + 7, 0, 0
    while time.monotonic() < end:
        try:
            node.transact(pb.TransactRequest(id=new_id(BYSTANDER), operations=[add(BYSTANDER, 1)]), timeout=1)
            paid += 1
        except grpc.RpcError as error:
            print("a payment of the bystander failed:", error.code().name, error.details())
            failed += 1
        time.sleep(0.25)
    print("the reads' codes:", {code: count for (tag, code), count in answers.items() if tag == READ})
    if answers[READ, 0]:
        not_staged("no transfer was left in doubt")
    if failed > 1:
        print(f"BUG: {failed} payments in a sound range failed, each after waiting for most of a second")
        sys.exit(1)
    print(f"RIGHT: {paid} of {paid + failed} payments in a sound range committed")
