#!/usr/bin/env python3
"""Each of 200 queues lies in two ranges. Workers add a job to a queue, and take it off again, at about a
thousand writes a second in all. A dispatcher reads the heads of all queues in one transaction. No node has a fault.

What must happen: the read is answered. "Conflicts abort nothing" (promise 29), and every range has its majority (promise 10).

What happens: the node runs the read again and again until its deadline, and it fails. Release 0.8.0 answers at the second attempt.

Cause: `Widths::widened` (crates/protocol/src/coordinator/widths.rs) cuts each scan that had its page back to the ranges
that gave it. By the next attempt the rows have changed, so some of those scans come up short, and others are cut back. No
attempt has all of them right, and `answer.rs` counts each as progress, so the limit on attempts does not end it either.

CONTROL=1 stops the workers before the reads.
"""

import random
import threading
import time

from small_cluster import CONTROL, Cluster, pb, play, verdict, wire_id
from tessera import RequestId

QUEUES, WORKERS, PAGE, READS = 200, 100, 25, 5


def story():
    cluster = Cluster(3, zones="abc")
    cluster.found({"": None} | {f"q{queue:02}/m": None for queue in range(QUEUES)})
    cluster.await_serving(*cluster.ports)
    stop, writes = threading.Event(), []

    def write(*operations):
        cluster.commit("n2", pb.TransactRequest(id=wire_id(RequestId.new("q")), operations=operations))

    def work(queues):
        full = set()
        while not stop.is_set():
            queue = random.choice(queues)
            full ^= {queue}
            key = b"q%02d/job" % queue
            write({"put": {"key": key}} if queue in full else {"delete": {"key": key}})
            writes.append(queue)

    for queue in range(QUEUES):
        write(*({"put": {"key": b"q%02d/%03d" % (queue, job)}} for job in range(PAGE)))
    for worker in range(WORKERS):
        threading.Thread(target=work, args=[range(worker, QUEUES, WORKERS)], daemon=True).start()
    time.sleep(1)
    if CONTROL:
        stop.set()
    scans = [
        {"scan": {"start": b"q%02d/" % it, "end": b"q%02d0" % it, "limit": PAGE}} for it in range(QUEUES)
    ]
    began, before = time.monotonic(), len(writes)
    verdicts = [
        verdict(cluster.transact("n1", pb.TransactRequest(operations=scans), 5)) for _ in range(READS)
    ]
    took = time.monotonic() - began
    return verdicts.count("COMMITTED") == READS, (
        f"the reads ended as {verdicts} in {took:.1f} s, after {cluster.count('n1', 'scan_widened')} widenings,"
        f" beside {(len(writes) - before) / took:.0f} writes a second"
    )


play(story)
