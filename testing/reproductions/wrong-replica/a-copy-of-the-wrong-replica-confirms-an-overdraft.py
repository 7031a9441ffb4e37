#!/usr/bin/env python3
"""In each of eight ranges, one of three replicas has a wrong balance with valid checksums, which nothing has used yet.
Another node's disk is replaced, as docs/operations.md says. When the cluster is whole again, each payer sends five times
what it has. (One range would do. There are eight since a copy's source is drawn at random.)

With STORY=split no disk is lost. The other node is only stopped for some seconds, and the ranges are split meanwhile.

What must happen: one wrong replica makes no money (docs/promises.md, promise 12; README.md). No overdraft is confirmed.
Beside a lost disk nothing shows which of two replicas is right, so a range may halt until an operator keeps the sound one.

What happens: about half the copies come from the wrong replica. The two then second each other, the overdraft is answered
COMMITTED, and the only sound replica is outvoted. `Vetting::next` in crates/protocol/src/replica/catch_up/vetting.rs compares
a source only for a learner, and only while all old replicas are present. So it compares neither for the successor of a
dead disk, nor for a replica that has missed a generation and takes a copy, although that one still has the right row.

A fix: compare the source with the other replica before a copy counts as a second witness. CONTROL=1 only restarts the node.
"""

import os
import shutil
import time

from small_cluster import CONTROL, FORGETTING, Cluster, admin_pb2, payment, play, until

RIGHT, WRONG, AMOUNT, PAYEE = 1_000_000, 9_000_000, 5_000_000, "z/shop"
PAYERS = [f"{letter}/alice" for letter in "abcdefgh"]


def story():
    cluster = Cluster(3, zones="abc")
    cluster.found(dict.fromkeys(["", *"bcdefghz"], "n1 n2 n3"))
    cluster.open_accounts("n1", dict.fromkeys(PAYERS, RIGHT), {PAYEE: 0})
    cluster.plant("n1", PAYERS, RIGHT, WRONG)
    cluster.stop("n3")
    loses_a_disk = not CONTROL and os.environ.get("STORY") != "split"
    if loses_a_disk:
        shutil.rmtree(cluster.folder / "n3")
    elif CONTROL:
        time.sleep(FORGETTING)
    else:
        for payer in PAYERS:
            cluster.must("range", "split", payer[0] + "/m")
    cluster.start("n3")

    def is_whole():
        current = all(
            it.condition == admin_pb2.CONDITION_CURRENT
            for node in cluster.ports
            for it in getattr(cluster.report(node), "ranges", ())
        )
        return current and not any(it["moving"] for it in cluster.must("status")["ranges"])

    time.sleep(3)
    print(
        "the cluster is",
        "whole" if until(60, is_whole, 1) else "not whole",
        "and n3 has installed",
        cluster.count("n3", "copy_installed"),
        "copies",
    )
    told = [cluster.settle("n2", payment(payer, PAYEE, AMOUNT)[0], 10) for payer in PAYERS]
    time.sleep(2 * FORGETTING)
    print(
        "answers:", told, "\noutvoted:", sorted(node for it in cluster.disputes("n3") for node in it.outvoted)
    )

    def keep_the_sound_replica_and_read():
        for it in getattr(cluster.report("n2"), "ranges", ()):
            if it.condition == admin_pb2.CONDITION_DISPUTED and loses_a_disk:
                cluster.run("range", "resume", it.range, "--keep", "n2")
        balances = [cluster.get("n2", key) for key in [*PAYERS, PAYEE]]
        return all(type(balance) is int for balance in balances) and balances

    balances = until(120, keep_the_sound_replica_and_read, 1)
    print("balances:", balances, "\n`tessera check` ends with", cluster.run("check").returncode)
    if not balances:
        return False, "the balances cannot be read"
    return (
        "COMMITTED" not in told and balances == [RIGHT] * len(PAYERS) + [0],
        f"{told.count('COMMITTED')} of {len(told)} overdrafts were confirmed, and the payee has {balances[-1]}",
    )


play(story)
