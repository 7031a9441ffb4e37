#!/usr/bin/env python3
"""An erased value stays in the archive after the base and the prune that `tessera purge` advises.

A card number is put by mistake and deleted at once. The operator purges it, takes a base, and prunes once that is older
than --keep. The value stays under slices/ until yet another base is that old.

A node joins its slices of a period, which is 300 ticks, into one object, and a prune deletes only whole objects. So all
stays that was written in the base's own period.

With CONTROL=1 the base is taken in the next period.
"""

import contextlib
import os
import time

from small_cluster import CONTROL, need, play, puts
from watched_cluster import Payer, WatchedCluster

PERIOD = 30


def story() -> tuple[bool, str]:
    cluster, secret = WatchedCluster(3, small=True).init("--ranges", 1), os.urandom(64)

    def holders() -> list[str]:
        found = []
        for path in (cluster.folder / "archive").rglob("*"):
            with contextlib.suppress(OSError):
                found += [path.name] * (secret[8:32] in path.read_bytes())
        return found

    cluster.must("backup", "start", "--to", cluster.archive, "--tick", "100ms")
    Payer(cluster.addresses, "acct/0/", 20)
    time.sleep(PERIOD - time.time() % PERIOD + 0.3)
    cluster.commit("n1", puts({"acct/7/card": secret}))
    cluster.must("delete", "acct/7/card")
    cluster.must("purge", "--prefix", "acct/7/")
    need(holders(), "the value cannot be seen in the archive")
    if CONTROL:
        time.sleep(PERIOD + 1)
    cluster.must("backup", "now", "--base")
    time.sleep(2.5 * PERIOD)
    cluster.must("backup", "now")
    for _ in range(2):
        cluster.must("backup", "prune", "--from", cluster.archive, "--keep", "2s")
    return not (left := holders()), f"the erased value is in {left}"


play(story)
