#!/usr/bin/env python3
"""In a cluster of five, n1 and n2 are down. n5 is stopped cleanly, its folder is copied, and it runs on. Later n3, n4 and n5 are
stopped, n1 and n2 return, and n5 is started on the copy by mistake. The system range rightly waits, and no client writes.
The mistake is seen, and all five nodes are started on their right folders. Nobody trusts a disk.

What must happen: a snapshot of a cleanly stopped folder costs at most that disk (docs/promises.md, P8), and a range halts
only if a node has voted there from an old disk (docs/troubleshooting.md). So the cluster goes on by itself.

What happens: the system range halts with "A node voted from an old disk", though the copy never voted there. n5's right disk is
set aside, and cannot be refilled, since the map cannot change. The copy had heard all voters of one range, that of n1, n2 and
n5. That ends the idleness of the whole start (crates/protocol/src/replica/steps/start.rs, recollect), so the right disk halts
even the ranges in which that start only waited (crates/protocol/src/member/trust/incarnations.rs, is_exposed_by).

CONTROL=1 puts that range on n1, n3 and n5, so that the copy waits in every range.
"""

import shutil
import time

from small_cluster import CONTROL, Cluster, need, play, puts, until


def story():
    cluster = Cluster(5, zones="abcde")
    cluster.found({"": "n1 n3 n5" if CONTROL else "n1 n2 n5"})
    cluster.commit("n5", puts({"a": 1}))
    folder, copy, right = (cluster.folder / name for name in ("n5", "copy", "right"))

    cluster.stop("n1")
    cluster.stop("n2")
    cluster.stop("n5")
    shutil.copytree(folder, copy)
    cluster.start("n5", wait=False)
    cluster.must("settings", "--moves-per-node", 5)
    for node in "n3", "n4", "n5":
        cluster.stop(node)

    folder.rename(right)
    copy.rename(folder)
    cluster.start("n1", "n2", "n5", wait=False)
    need(
        until(20, lambda: any(it.awaited for it in getattr(cluster.report("n5"), "ranges", ()))),
        "the copy does not wait",
    )
    time.sleep(2)
    cluster.stop("n5")

    shutil.rmtree(folder)
    right.rename(folder)
    cluster.start("n3", "n4")
    cluster.start("n5", wait=False)
    time.sleep(10)
    status = cluster.run("status").stdout
    print(status)
    changes = cluster.run("settings", "--moves-per-node", 6, timeout=15).returncode == 0
    if "halted" in status:
        return False, f"ranges have halted, and the map can{'' if changes else 'not'} change"
    need(changes, "the map does not change")
    cluster.await_serving("n5")
    return True, "no range has halted, and n5 serves"


play(story)
