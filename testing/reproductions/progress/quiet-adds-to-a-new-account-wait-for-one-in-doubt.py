#!/usr/bin/env python3
"""A quiet credit to a key that does not exist yet, such as a new merchant or today's counter of fees, is in doubt, since its
payer's nodes are frozen. Payers in a healthy range then send quiet credits to that key.

What must happen: a quiet add "need not wait for other quiet adds to its key", even for one in doubt, and "an absent key
counts as 0" (proto/tessera.proto; docs/promises.md, promise 7: quiet adds pass). So they commit.

What happens: all are refused until the frozen nodes wake. A queue is calm only if its row exists
(`Slot::is_calm` in crates/protocol/src/slots.rs), so `Latecomers::admit` in flow/admission/queues.rs gives them no vote.

A fix: let an absent row count as 0 unless a tally tests its existence, or state the limit.
CONTROL=1 puts 0 into the key first.
"""

import time

from small_cluster import CONTROL, Cluster, need, payment, play, puts, verdict

NEAR, FAR, MERCHANT = "acct/alice", "z/bob", "acct/shop"


def story():
    cluster = Cluster(8)
    cluster.found({"": "n1 n2 n3", "z": "n4 n5 n6"}, system="n1 n2 n3 n7 n8")
    cluster.commit("n1", puts({NEAR: 100, FAR: 100} | ({MERCHANT: 0} if CONTROL else {})))
    time.sleep(1)
    request, id = payment(FAR, MERCHANT, 1)
    request.id.home_key = MERCHANT.encode()
    cluster.leave_in_doubt(request, "n4", "n5", "n6")
    need(cluster.is_stuck("n2", id), "the credit is not in doubt")
    told = []
    for node in ["n1", "n2", "n3", "n7"] * 3:
        told.append(verdict(cluster.transact(node, payment(NEAR, MERCHANT, 1)[0])))
        time.sleep(1)
    return (
        told.count("COMMITTED") > len(told) / 2,
        f"{told.count('COMMITTED')} of {len(told)} quiet credits have committed, and the answers were {set(told)}",
    )


play(story)
