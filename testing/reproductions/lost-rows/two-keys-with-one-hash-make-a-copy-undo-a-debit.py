#!/usr/bin/env python3
"""Two accounts of one range have names with the same XXH3-64. No disk, memory or clock is at fault. n3 is down, and misses
a split. One account pays all its 1,000 to the other, and n2 is killed just after the answer. n3 returns and takes a copy, the
range is split again, n1 is killed, and n2 returns and takes a copy.

What must happen: the payer has 0, and the payee 1,000 (docs/promises.md, 1 and 3).

What happens: each copy undoes the debit. Both accounts have 1,000, and the payer spends it again.

The cause: `Preimage` (crates/protocol/src/preimages.rs) knows its key only by an unkeyed `xxh3_64`. The payee's preimage
passes for the payer's, and contradicts the straggler's sound row. So that row is kept, with both accounts' deltas added.

STORY=halt has one straggler, beside a dead node, and the range halts. STORY=unverified is the same with `verify-all-writes`
off, and a read gets the false balance. STORY=all-up leaves n1 running, and the range halts with all nodes up.

CONTROL=1 changes the last letter of the payee's name.
"""

import os
import time

from small_cluster import CONTROL, FORGETTING, Cluster, need, payment, play, puts, until

STORY = os.environ.get("STORY")
PAYER, PAYEE = "acct/jeoccbkjnkdboigg", "acct/nifnohldpnblmie" + ("c" if CONTROL else "b")


def story():
    cluster = Cluster(3, zones="abc")
    cluster.found({"": "n1 n2 n3"})
    if STORY == "unverified":
        cluster.must("settings", "--verify-all-writes", "false")
    cluster.commit("n1", puts({PAYEE: 0}))
    cluster.commit("n1", puts({PAYER: 1000}))
    time.sleep(FORGETTING)

    def split(key):
        cluster.must("range", "split", key)
        time.sleep(2)

    def bring_back(node):
        cluster.start(node)
        need(until(20, lambda: cluster.count(node, "copy_installed") >= 2), f"{node} takes no copy")

    cluster.kill("n3")
    split("t")
    cluster.commit("n1", payment(PAYER, PAYEE, 1000)[0])
    if STORY in ("halt", "unverified"):
        time.sleep(1)
    cluster.kill("n2")
    bring_back("n3")
    if STORY in (None, "all-up"):
        split("m")
        if not STORY:
            cluster.kill("n1")
        bring_back("n2")
        time.sleep(FORGETTING)
    balances = [cluster.get("n3", key) for key in (PAYER, PAYEE)]
    print(*(line[:200] for line in cluster.run("status").stdout.splitlines() if "ALARM" in line), sep="\n")
    if not STORY:
        print("paying the 1,000 again:", cluster.settle("n3", payment(PAYER, "z/shop", 1000)[0], 5))
    return balances == [0, 1000], f"after a confirmed payment of 1,000, payer and payee have {balances}"


play(story)
