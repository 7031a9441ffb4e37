"""Three busy nodes. The disk of n2 is replaced, and once all is well again, n3 is away for a minute."""

import shutil
import time

from small_cluster import CONTROL, need, until
from watched_cluster import Payer, WatchedCluster, say

FLAGS = ["--lanes", "1", "--block-cache", "128MiB", "--write-buffer", "64MiB"]


def replace_disk(cluster: WatchedCluster) -> None:
    """With CONTROL=1 the node is only restarted."""
    cluster.kill("n2")
    if not CONTROL:
        shutil.rmtree(cluster.folder / "n2")
    cluster.start("n2", wait=False)
    time.sleep(3)


def stop_the_third(cluster: WatchedCluster, payer: Payer) -> None:
    def is_whole() -> bool:
        status = cluster.status()
        return cluster.is_ready("n2") and "3 of 3 nodes serving" in status and ", 0 moving" in status

    need(until(120, is_whole, 0.3), "n2 was not refilled in time")
    say("all three nodes serve, n2 is ready, and nothing moves")
    cluster.stop("n3")
    left = time.monotonic()
    time.sleep(60)
    need(payer.longest_silence(left + 2) <= 2, "the machine is too slow for this load")
