#!/usr/bin/env python3
"""The nodes fill the volume of their archive. Most of it is old values, behind a newer base. The operator runs `backup prune` to make room.
It needs `mount`.

What must happen: prune "deletes what no time [within --keep] needs" (docs/backup.md; promise 89, whose only limit is a base older
than --keep), and the writes that waited are then shipped (72).

What happens: prune deletes nothing, and exits with 3 every time. So the backup stands still until the volume grows, or an operator picks
objects to delete by hand. In the end the nodes drop their unshipped writes.

Cause: `Archive::prune` (crates/archive/src/prune.rs) must store a note before it deletes anything, and its failure also skips `prune_repeats`.
A fix: keep some room for that note, or first delete an object whose loss needs no explaining.

It imports small_cluster.py of the record's scripts. CONTROL=1 has a larger volume.
"""

import os
import shutil
import subprocess
import time

from small_cluster import CONTROL, Cluster, need, play, puts, until


def story() -> tuple[bool, str]:
    cluster = Cluster(3, zones="abc")
    cluster.found({"": "n1 n2 n3"})
    (volume := cluster.folder / "archive").mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={'50m' if CONTROL else '5400k'}", "none", volume], check=True
    )
    try:
        cluster.must("backup", "start", "--to", cluster.archive, "--tick", "100ms")
        for value in [os.urandom(500_000) for _ in range(10)] + [b"small"]:
            cluster.commit("n1", puts({"row": value}))
        time.sleep(1)
        cluster.must("backup", "now", "--base")
        need(CONTROL or until(30, lambda: shutil.disk_usage(volume).free == 0), "the volume does not fill")
        time.sleep(3)
        prunes = [cluster.run("backup", "prune", "--from", cluster.archive, "--keep", "1s") for _ in range(3)]
        print(prunes[0].stdout, prunes[0].stderr, sep="", end="")
        now = cluster.run("backup", "now", timeout=10).returncode
    finally:
        subprocess.run(["umount", "--lazy", volume], check=True)
    codes = [it.returncode for it in prunes]
    return 0 in codes and now == 0, f"three prunes end with {codes}, and `backup now` then with {now}"


play(story)
