#!/usr/bin/env python3
"""The only survivor of a cluster must ship the writes that the archive lacks.

The archive is away for some seconds. Two of three nodes are then lost for good, and the archive returns. The survivor
has every payment in its log, and no majority can confirm its slices any more. A restore must find those payments.

With CONTROL=1 the cluster has version 10, whose nodes ship without confirmation.
"""

import time

from faulty_cluster import FaultyCluster
from small_cluster import CONTROL, play, puts, until


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(3, "abc").init("--ranges", 2, *["--cluster-version", 10] * CONTROL)
    cluster.must("backup", "start", "--to", cluster.archive)
    cluster.must("backup", "now")
    with cluster.archive_away():
        for number in range(100):
            cluster.commit("n1", puts({f"a/{number}": 1, f"z/{number}": 1}))
        time.sleep(5)
        cluster.kill("n2", "n3")
        time.sleep(3)
    is_whole = until(25, lambda: len(cluster.export() or ()) == 200, 1)
    return is_whole, f"the archive has {len(cluster.export() or ())} of the survivor's 200 rows"


play(story)
