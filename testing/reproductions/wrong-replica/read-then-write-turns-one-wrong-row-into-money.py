#!/usr/bin/env python3
"""One of three replicas has a wrong balance with valid checksums: 9,000,000 in place of 1,000,000. All nodes work, and
nothing moves. The application pays interest with `read_then_write`, exactly as docs/guide.md shows it.

What must happen: "If one replica of a range has a wrong row that no checksum shows, while the others work, no money is
made or lost" (docs/promises.md, the fault model and promise 12; README.md). So the balance ends at 1,100,000, or at
1,000,000 if the call does not commit.

What happens: it ends at 1,900,000 on all three replicas, and `tessera check` finds nothing. The read comes from one
replica, and the premise that should bear it out tests only the row's version (`holds` in crates/protocol/src/evaluate.rs).
The wrong row has the right version, so all replicas find the same, and apply the amount that was worked out from the wrong
value. The wrong replica is outvoted afterwards, and its repair copies the money that was made.

A fix: let a premise cover the value too, for example by a hash of the value in the token that a read returns, or by an
`equals` guard that counts as a premise. CONTROL=1 plants no wrong row.
"""

import time

from small_cluster import CONTROL, FORGETTING, Cluster, need, play, until
from tessera import Client, Error, RequestId, Transaction

ACCOUNT, RIGHT, WRONG = "acct/bob", 1_000_000, 9_000_000


def story():
    cluster = Cluster(3, zones="abc")
    cluster.found({"": "n1 n2 n3"})
    cluster.open_accounts("n1", {ACCOUNT: RIGHT})
    client = Client([cluster.address(node) for node in cluster.ports])
    for _ in range(20):
        client.get(ACCOUNT)
    # A client asks one replica for a key as long as that answers. One wrong row in three lies there.
    asked = max(cluster.ports, key=lambda node: cluster.count(node, "read"))
    cluster.plant(asked, [ACCOUNT], RIGHT, RIGHT if CONTROL else WRONG)
    until(30, lambda: client.get(ACCOUNT) and cluster.count(asked, "read") > 20, 0.02)

    def pay_interest(reads):
        balance = int(reads.get(ACCOUNT) or 0)
        print("the function has read", balance)
        return Transaction().add(ACCOUNT, balance // 10)

    id = RequestId.new(ACCOUNT)
    try:
        paid = client.read_then_write(pay_interest, id=id).committed
    except Error:
        paid = client.outcome(id).committed
    time.sleep(FORGETTING)
    agree = until(30, lambda: cluster.run("check").returncode == 0, 1)
    found = [cluster.get(node, ACCOUNT) for node in cluster.ports]
    need(all(type(it) is int for it in found), f"the balance cannot be read: {found}")
    due = RIGHT + paid * RIGHT // 10
    return (
        sorted(found)[1] == due,
        f"the replicas have {found}, and {due} is due. `tessera check` finds {'no' if agree else 'a'} difference",
    )


play(story)
