#!/usr/bin/env python3
"""One replica has a wrong balance, and writes a base. `verify` finds that. The replica is repaired, and the operator does as
docs/backup.md says: `tessera check`, `backup now --base` (here even three times), and `backup verify`. The daily prune then runs,
once all those bases are older than --keep.

What must happen: prune deletes too little only "until a newer base is older than --keep" (promise 89). The wrong base then goes,
and `verify` passes again (117).

What happens: every later prune exits with 9 and deletes nothing, and `verify` and so the drill fail for ever. The archive grows without
bound, and keeps the values that a purge was to erase. The manual has objects moved out only if they are damaged.
The error does advise moving "the wrong part" out by hand, but names two and cannot say which that is.

Cause: `Archive::prune` (crates/archive/src/prune.rs) gives up at any difference between any two old bases, however many later ones
agree. A fix: treat a difference as a gap, after which two nodes' bases that agree are enough. Slices that differ stop its `survey` likewise.

It imports small_cluster.py of the record's scripts. CONTROL=1 plants nothing.
"""

import time

from small_cluster import CONTROL, Cluster, need, payment, play, until


def story() -> tuple[bool, str]:
    cluster = Cluster(3, zones="abc")
    cluster.found({"": "n1 n2 n3"})
    # Otherwise n3 is outvoted before it writes a base.
    cluster.must("settings", "--verify-all-writes", "false")
    cluster.open_accounts("n1", {"acct/alice": 100})
    cluster.must("backup", "start", "--to", cluster.archive, "--tick", "100ms")

    def verify() -> int:
        return cluster.run("backup", "verify", "--from", cluster.archive).returncode

    if not CONTROL:
        cluster.plant("n3", ["acct/alice"], 100, 900)
        need(
            until(20, lambda: cluster.must("backup", "now", "--base") and verify()), "n3 writes no wrong base"
        )
    cluster.commit("n1", payment("acct/alice", "acct/bob", 1, quiet=False)[0])
    need(until(40, lambda: cluster.run("check").returncode == 0, pause=1), "n3 is not repaired")
    for _ in range(3):
        cluster.must("backup", "now", "--base")
    time.sleep(3)
    pruned = cluster.run("backup", "prune", "--from", cluster.archive, "--keep", "1s")
    print(pruned.stdout, pruned.stderr, sep="", end="")
    verified = verify()
    return (
        pruned.returncode == verified == 0,
        f"after the repair and three new bases, prune ends with {pruned.returncode} and verify with {verified}",
    )


play(story)
