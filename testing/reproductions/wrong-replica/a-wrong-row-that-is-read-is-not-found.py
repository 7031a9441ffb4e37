#!/usr/bin/env python3
"""One of three replicas has a wrong balance with valid checksums. All nodes work. For half a minute the balance is read
through every node, as a wallet's front page would: by a get, by a scan, and together with a hold that does not exist.

What must happen: "The row is found within seconds of a transaction that reads it exactly", and may give wrong answers only
until then (docs/promises.md, the fault model). So the last ten seconds have no wrong answer.

What happens: the wrong balance is served throughout, with no alarm, and would be until the weekly comparison. A lone get
skips consensus (R7, `Coordinator::on_read` in crates/protocol/src/coordinator/answer.rs), so it has no check. A scan has an
attempt, but `Execution::check_rows` in crates/protocol/src/replica/executor/check.rs hashes only cells, and no page. And
`check_sums` there gives up the whole check of a read if any one of its keys is absent.

A fix: have keys that were read compared soon afterwards, as the hottest keys are, or take the words back.
CONTROL=1 also reads the balance once together with a key that exists, which makes a check.
"""

import collections
import time

from small_cluster import CONTROL, Cluster, need, pb, play

ACCOUNT, RIGHT, WRONG = "acct/bob", 1_000_000, 9_000_000
GET = {"get": {"key": ACCOUNT.encode()}}
SCAN = {"scan": {"start": ACCOUNT.encode(), "end": ACCOUNT.encode() + b"\0", "limit": 1}}
READS = {
    "gets": [GET],
    "scans": [SCAN],
    "reads of two keys": [GET, {"get": {"key": ACCOUNT.encode() + b"/hold"}}],
}


def story():
    cluster = Cluster(3, zones="abc")
    cluster.found({"": "n1 n2 n3"})
    cluster.open_accounts("n1", {ACCOUNT: RIGHT})
    cluster.plant("n2", [ACCOUNT], RIGHT, WRONG)
    need(cluster.run("check").returncode == 9, "the replicas do not differ")
    if CONTROL:
        cluster.transact(
            "n1", pb.TransactRequest(operations=[GET, {"get": {"key": ACCOUNT.encode() + b"/notes"}}])
        )
    began, wrong = time.monotonic(), []
    while (age := time.monotonic() - began) < 30:
        for node in cluster.ports:
            for kind, read in READS.items():
                answer = cluster.transact(node, pb.TransactRequest(operations=read))
                if type(answer) is not str and int(answer.results[0].entries[0].value) != RIGHT:
                    wrong.append((age, kind))
        time.sleep(0.2)
    late = dict(collections.Counter(kind for age, kind in wrong if age > 20))
    alarm = "an" if cluster.disputes(*cluster.ports) else "no"
    return (
        not late,
        f"20 to 30 s after the first read, {late or 'none'} gave the wrong balance. There is {alarm} alarm",
    )


play(story)
