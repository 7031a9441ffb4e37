#!/usr/bin/env python3
"""n3 is stopped for some seconds. Meanwhile a payer pays 8,000,000 of its 9,000,000, and its range is split. n1 then has one
wrong row with valid checksums: the balance and version from before the payment, as after a lost write. n3 returns with its
disk. (One range would do. There are eight since a copy's source is drawn at random.)

What must happen: the debit stays, or the range halts. One wrong replica makes no money (docs/promises.md, 12), and old rows
count only "if both parties have read those versions" (docs/internals, W9).

What happens: where n3 has copied n1, n2 is outvoted although it alone is right. All replicas then have the balance from
before the confirmed payment, the payee keeps the money, and `tessera check` finds nothing.

The cause: `Inquiry::testify` (crates/protocol/src/comparer.rs) makes a second-hand replica the witness of any row that is
older than `own_before`. But such a row is old only because the source had no later one. Unlike `steps/testify.rs`, it does
not ask that the replica which differs has the same version.

CONTROL=1 leaves out the split, so n3 replays what it has missed, and takes no copy.
"""

import random
import time

from small_cluster import (
    CONTROL,
    FORGETTING,
    NOISE,
    Cluster,
    admin_pb2,
    change_row,
    need,
    payment,
    play,
    puts,
    until,
)

BEFORE, AFTER, PAYEE = 9_000_000, 1_000_000, "z/shop"
PAYERS = [f"{letter}/alice" for letter in "abcdefgh"]


def stored(cluster, payer, balance):
    """The table of n1 that has this balance, and the row's version and value in it."""
    key, value = payer.encode(), str(balance).encode()
    for path in (cluster.folder / "n1").glob("current/store/rows-v*/*.sst"):
        for rest in path.read_bytes().split(key)[1:]:
            if value in rest[:70]:
                return path, rest[8 : rest.index(value) + len(value)]
    return need(False, f"no table has {balance} for {payer}")


def story():
    cluster = Cluster(3, zones="abc")
    cluster.found(dict.fromkeys(["", *"bcdefghz"], "n1 n2 n3"))
    cluster.open_accounts("n1", dict.fromkeys(PAYERS, BEFORE), {PAYEE: 0})
    cluster.stop("n1")
    old = {payer: stored(cluster, payer, BEFORE)[1] for payer in PAYERS}
    cluster.start("n1")
    time.sleep(2)

    cluster.stop("n3")
    for payer in PAYERS:
        cluster.commit("n2", payment(payer, PAYEE, BEFORE - AFTER)[0])
        cluster.commit("n2", puts({key: random.randbytes(NOISE) for key in (payer[:-1], payer + "/notes")}))
        if not CONTROL:
            cluster.must("range", "split", payer[0] + "/m")
    time.sleep(FORGETTING)
    cluster.stop("n1")
    for payer in PAYERS:
        path, row = stored(cluster, payer, AFTER)
        need(
            len(row) == len(old[payer]) and change_row(path, payer.encode(), row, old[payer]), "cannot plant"
        )
    cluster.start("n1")
    time.sleep(4)
    cluster.start("n3")
    time.sleep(2 * FORGETTING)
    print("outvoted:", sorted(node for it in cluster.disputes("n3") for node in it.outvoted))

    def keep_the_sound_replica_and_read():
        for it in getattr(cluster.report("n2"), "ranges", ()):
            if it.condition == admin_pb2.CONDITION_DISPUTED:
                cluster.run("range", "resume", it.range, "--keep", "n2")
        balances = [cluster.get("n2", key) for key in [*PAYERS, PAYEE]]
        return all(type(balance) is int for balance in balances) and balances

    balances = need(until(60, keep_the_sound_replica_and_read, 1), "the balances cannot be read")
    print("balances:", balances, "\n`tessera check` ends with", cluster.run("check").returncode)
    made = sum(balances) - BEFORE * len(PAYERS)
    return (
        not made,
        f"{balances.count(BEFORE)} of {len(PAYERS)} confirmed debits are lost, which makes {made}",
    )


play(story)
