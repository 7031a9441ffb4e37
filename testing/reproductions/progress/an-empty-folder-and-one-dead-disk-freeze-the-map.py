#!/usr/bin/env python3
"""In a cluster of three, n1 is started on an empty folder by mistake, and the cluster begins to refill it there. n2's disk dies just
as the system range passes to that folder. Both of n1's folders are kept, so only one disk is lost. The operator follows "A node
has two disks" in docs/troubleshooting.md, and tries each folder twice.

What must happen: the loss of a minority of disks is repaired. So `node disown n2 --force` succeeds with one of the folders.

What happens: the system range's joint step needs both folders at once, and only a change of the map could turn it back
(R19, `Draft::cancel` in crates/map/src/change/ranges.rs). So the map never changes again. docs/promises.md lists this as outside the
fault model, with only a simulator's script. CONTROL=1 lets the refill end before n2's disk dies.
"""

import signal
import time

from small_cluster import CONTROL, Cluster, admin_pb2, need, play, puts, until


def attempt(epochs):
    """n2 dies so many epochs after n1's wrong start. Returns whether the map can change afterwards."""
    cluster = Cluster(3, zones="abc")
    cluster.found({"": "n1 n2 n3"})
    cluster.commit("n1", puts({"acct/alice": 100}))
    folder, other, spare = (cluster.folder / name for name in ("n1", "other", "spare"))
    other.mkdir()

    def change_folders():
        cluster.kill("n1")
        for old, new in ((folder, spare), (other, folder), (spare, other)):
            old.rename(new)
        cluster.start("n1", wait=False)

    known = admin_pb2.StatusRequest(known_epoch=cluster.report("n3").epoch + epochs - 1, wait_ms=10_000)
    change_folders()
    need(
        until(30, lambda: cluster.call("n3", "Admin/Status", known, admin_pb2.StatusResponse, 15).map),
        "the refill makes no progress",
    )
    if CONTROL:
        need(
            until(60, lambda: not any(it["moving"] for it in cluster.must("status")["ranges"])),
            "the refill does not end",
        )
    cluster.signal(signal.SIGKILL, "n2")
    for _ in range(4):
        time.sleep(4)
        if cluster.run("node", "disown", "n2", "--force", timeout=12).returncode == 0:
            cluster.close()
            return True
        change_folders()
    time.sleep(4)
    print(cluster.run("status").stdout)
    return False


def story():
    for epochs in (4, 5, 3, 4, 5, 6):
        if not attempt(epochs):
            return (
                False,
                f"n2's disk died {epochs} epochs into the refill, and with neither folder of n1 can the map change",
            )
    return True, "the dead disk was given up each time"


play(story)
