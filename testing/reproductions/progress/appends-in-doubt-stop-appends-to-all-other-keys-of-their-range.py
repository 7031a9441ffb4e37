#!/usr/bin/env python3
"""Each payment appends a line to its payee's four books. A hundred payments are on their way when the payers' nodes freeze, and so are
in doubt. Of these, 28 go to shops whose books have 1 MB each. Alice then pays Carol, whose statement has 5 kB. They share no key with
those payments, and their range has all its replicas.

What must happen: a transaction in doubt holds its keys, but "other keys carry on, unless stalled calls fill a node"
(docs/promises.md, 7; promise 10).

What happens: each of Alice's payments is refused as overload, by idle nodes, for as long as the other range is away.

The cause is new in 0.9.0. `Appends::admit` (crates/protocol/src/flow/admission/appends.rs) has one account of 64 MiB for the
whole range. A share stays in it until it leaves its queues, even if it is stuck there, and so costs the disk nothing.

CONTROL=1 has only 8 of the hundred go to shops.
"""

import collections
import signal
import time

from small_cluster import CONTROL, Cluster, need, payment, play, puts, verdict
from tessera._wire import tessera_pb2 as pb

COUNT, SHOPS = 8 if CONTROL else 28, [f"acct/shop{number}" for number in range(4)]
BOOKS = "statement", "receipts", "taxes", "audit"


def listed_payment(payer, payee):
    request, id = payment(payer, payee, 1)
    request.id.home_key = payee.encode()
    for book in BOOKS:
        request.operations.add(append={"key": f"{payee}/{book}".encode(), "suffix": b"one more line\n"})
    return request, id


def story():
    # The flag only gives this script the time to freeze n4 before that gives the payments up.
    cluster = Cluster(6, ["--quiet", "500ms"])
    cluster.found({"": "n1 n2 n3", "y": "n4 n5 n6", "z": "n4 n5 n6"}, system="n1 n2 n3 n4 n5")
    payers = [f"z/{number}" for number in range(100)]
    balances = dict.fromkeys(["acct/alice", "acct/carol", *SHOPS, *payers], 100)
    cluster.commit("n4", puts(balances | {"acct/carol/statement": bytes(5000)}))
    for shop in SHOPS:
        for book in BOOKS:
            cluster.commit("n4", puts({f"{shop}/{book}": bytes(1_000_000)}))
    time.sleep(2)
    requests, ids = [], []
    for number, payer in enumerate(payers):
        payee = SHOPS[number % len(SHOPS)] if number < COUNT else f"acct/person{number}"
        request, id = listed_payment(payer, payee)
        request.operations.add(add={"key": b"y/fees/%d" % number, "delta": 1})
        requests.append({"request": request, "timeout_ms": 5000})
        ids.append(id)

    def batches():
        yield pb.RequestBatch(requests=requests[: len(SHOPS)]).SerializeToString()
        time.sleep(0.1)  # The replicas load the books.
        yield pb.RequestBatch(requests=requests[len(SHOPS) :]).SerializeToString()

    cluster.signal(signal.SIGSTOP, "n5", "n6")
    _call = cluster.channels["n4"].stream_stream("/tessera.v1.Store/TransactStream")(batches(), timeout=60)
    time.sleep(0.25)
    cluster.signal(signal.SIGSTOP, "n4")
    need(cluster.is_stuck("n2", ids[0]), "the payments are not in doubt")
    told = collections.Counter()
    for node in ["n1", "n2", "n3"] * 5:
        told[verdict(cluster.transact(node, listed_payment("acct/alice", "acct/carol")[0]))] += 1
        time.sleep(1)
    cluster.commit("n2", payment("acct/alice", "acct/carol", 1)[0])
    return told["COMMITTED"] > 7, f"payments that share no key with those were told {dict(told)}"


play(story)
