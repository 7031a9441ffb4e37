#!/usr/bin/env python3
"""One of three replicas has a balance that is too low, with valid checksums. All nodes are up. A read has a guard on that
balance, which holds, and scans five rows in another range. (There are six such balances, since each is mended once it is used.)

What must happen: the scan lists the five rows. With one wrong replica "no answer is wrong" (docs/promises.md, Fault model
and 12; docs/internals, W8).

What happens: the answer is COMMITTED, with no rows and without `more`. No replica has ever had that span empty.

The cause: for a read, the replicas of the scanned range believe the first part that comes from the guard's range
(`Siblings::weigh_parts` in crates/protocol/src/replica/records/siblings.rs asks `is_needed`, not `is_awaited`). They rule
that the guard has failed, and so send no results (`conclude` in crates/protocol/src/replica/executor/run.rs). The coordinator
waits for two witnesses, learns that the guard holds, and takes two empty results for two pages that agree.

CONTROL=1 leaves the balance right.
"""

import collections

from small_cluster import CONTROL, Cluster, need, pb, play, verdict

RIGHT, WRONG, BOUND = 9_000_000, 1_000_000, 5_000_000
PAYERS = [f"{letter}/alice" for letter in "abcdef"]
LEDGER = {f"z/{n}": n for n in range(5)}


def story():
    cluster = Cluster(3, zones="abc")
    cluster.found(dict.fromkeys(["", *"bcdefz"], "n1 n2 n3"))
    cluster.open_accounts("n1", dict.fromkeys(PAYERS, RIGHT), LEDGER)
    cluster.plant("n1", PAYERS, RIGHT, RIGHT if CONTROL else WRONG)
    told = collections.Counter()
    for payer, node in zip(PAYERS, [*cluster.ports] * 2, strict=True):
        request = pb.TransactRequest(
            guards=[{"key": payer.encode(), "at_least": BOUND}],
            operations=[{"scan": {"start": b"z/", "end": b"z0", "limit": 100}}],
        )
        answer = cluster.transact(node, request)
        pages = [(len(it.entries), it.more) for it in getattr(answer, "results", ())]
        print(payer, "through", node, verdict(answer), "with (rows, more)", pages)
        if type(answer) is not str:
            told[verdict(answer) == "COMMITTED" and pages == [(len(LEDGER), False)]] += 1
    ended = {node: it.poll() for node, it in cluster.processes.items() if it.poll() is not None}
    need(told or ended, "no read was answered")
    return not told[
        False
    ] and not ended, f"{told[False]} of {told.total()} answers are wrong, ended nodes: {ended}"


play(story)
