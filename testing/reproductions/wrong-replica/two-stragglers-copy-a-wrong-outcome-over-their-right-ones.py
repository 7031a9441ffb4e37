#!/usr/bin/env python3
"""A payment commits, and all three replicas record that. n1's outcome then says CANCELLED, under valid checksums. n3 is
stopped for some seconds, and n2 is stopped just before n3 starts again. During each absence the range is split. No disk is
lost. When all three are up again, the client asks what became of its payment.

What must happen: it hears COMMITTED, or the range halts. An outcome is true and final (docs/promises.md, 4), and with one
wrong replica "no answer is wrong" (Fault model).

What happens: every node says CANCELLED although the money has moved, so the client would pay again. There is no alarm, and
`tessera check` finds nothing.

The cause: W10 spares only values. `with_own_rows` (crates/store/src/copy/chunk.rs) takes every outcome from the source, even
where the receiver has one, which can never change. All voters then agree, so the marks end.

CONTROL=1 leaves out the splits, so nobody takes a copy.
"""

import random
import time

from small_cluster import CONTROL, FORGETTING, Cluster, change_row, need, payment, play, puts, until

PAYER, PAYEE = "ann", "z/shop"
# An entry's type and sequence number, the outcome's tag and digest, and the end of the row.
TRAILER_BYTES, DIGEST_BYTES, CHECKSUM_BYTES = 8, 1 + 32, 6
COMMITTED, CANCELLED = b"\0", b"\3"


def plant(cluster, id):
    key = id.home_key + b"\0\0" + id.uuid.bytes
    for path in (cluster.folder / "n1").glob("current/store/rows-v*/*.sst"):
        for rest in path.read_bytes().split(key)[1:2]:
            row = rest[TRAILER_BYTES:]
            length = path.read_bytes().split(key)[0][-1] - CHECKSUM_BYTES
            before, after = row[:DIGEST_BYTES], row[DIGEST_BYTES + 1 : length]
            if change_row(path, key, before + COMMITTED + after, before + CANCELLED + after):
                return True
    return False


def story():
    cluster = Cluster(3, zones="abc")
    cluster.found(dict.fromkeys(["", "z"], "n1 n2 n3"))
    # A home key of noise keeps the block of outcomes from being compressed.
    opening = puts({PAYEE: 0, PAYER: 100})
    opening.id.home_key = b"b" + random.randbytes(600)
    cluster.commit("n1", opening)
    request, id = payment(PAYER, PAYEE, 30)
    cluster.commit("n1", request)
    time.sleep(FORGETTING)
    cluster.stop("n1")
    need(plant(cluster, id), "cannot plant the outcome")
    cluster.start("n1")

    def split(key):
        if not CONTROL:
            cluster.must("range", "split", key)

    def bring_back(node):
        cluster.start(node)
        has_copied = CONTROL or until(20, lambda: cluster.count(node, "copy_installed") > 1)
        need(has_copied, f"{node} takes no copies")

    time.sleep(1)
    cluster.stop("n3")
    split("m")
    cluster.stop("n2")
    bring_back("n3")
    split("h")
    bring_back("n2")
    time.sleep(FORGETTING)
    told = [cluster.outcome(node, id, peek=False) for node in cluster.ports]
    print("the payee has", cluster.get("n2", PAYEE))
    print("`tessera check` ends with", cluster.run("check", timeout=10).returncode)
    return "CANCELLED" not in told, f"the outcome of a committed payment is {told}"


play(story)
