#!/usr/bin/env python3
"""An archive in a folder gets a subfolder for each period, which is 288 a day, or 2,880 with a tick of 100 ms. Pruning empties
them and never removes one. In a bucket they vanish with their last object. Every `verify`, `prune` and feed without a cursor
walks all of them for ever, and some file servers refuse more than about 65,000 subfolders in one.

What must happen: nothing piles up (promise 11), and `prune` "deletes what no time in the last seven days needs".

The cause: `folder` in crates/archive/src/bucket.rs leaves LocalFileSystem's cleanup off, and `Archive::prune` deletes only files.

It takes about a minute. With CONTROL=1, the script keeps a day, so that no period is emptied.
"""

import glob
import os
import time

from dev_cluster import CONTROL, FOLDER, play, start_cluster, tessera, wait_for


def story():
    archive, periods = f"file://{FOLDER}/archive", lambda: glob.glob(f"{FOLDER}/archive/slices/*")
    start_cluster()
    tessera("backup", "start", "--to", archive, "--tick", "100ms")
    wait_for(lambda: len(periods()) >= 3, "three periods", 90)
    time.sleep(3)
    tessera("backup", "now", "--base")
    time.sleep(2)
    for _ in range(2):
        print(
            tessera("backup", "prune", "--from", archive, "--keep", "1d" if CONTROL else "1s").stdout.strip()
        )
    empty = [period for period in periods() if not os.listdir(period)]
    print(f"{len(empty)} of {len(periods())} subfolders are empty")
    return int(bool(empty))


play(story)
