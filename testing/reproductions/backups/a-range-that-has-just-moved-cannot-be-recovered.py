#!/usr/bin/env python3
"""A range whose three old replicas die in the last steps of a move must be recoverable.

The archive is an S3 server 100 ms away. Sixteen ranges move off one node, as in a drain. As the first move ends, the
three old nodes die, which leaves a gap of under a second before the new replica's slices. `range recover` must count
those times as unseen, and not refuse.

With CONTROL=1 the nodes die 3 s after the moves.
"""

import threading
import time

from faulty_cluster import FaultyCluster, add, start_bucket
from small_cluster import CONTROL, need, play, until
from watched_cluster import write

KEYS, LOST = "abcdefghijklmnop", ("n6", "n7", "n8")


def story() -> tuple[bool, str]:
    bucket = start_bucket(delay=0.05)
    cluster = FaultyCluster(8, "abcababc", archive="s3://backups/first")
    cluster.spawned.append(bucket)

    def keep_paying() -> None:
        while cluster.processes["n8"].poll() is None:
            for key in KEYS:
                cluster.transact("n1", write(key, [add(key, 1)]), 1)
                time.sleep(0.005)

    def one_has_ended() -> bool:
        return any(move.poll() == 0 for move in cluster.spawned[1:])

    cluster.found(dict.fromkeys(["", *KEYS[1:]], " ".join(LOST)), system="n1 n2 n3 n4 n5")
    cluster.must("backup", "start", "--to", cluster.archive, timeout=90)
    threading.Thread(target=keep_paying, daemon=True).start()
    cluster.must("backup", "now")
    for number, it in enumerate(cluster.ranges()):
        cluster.spawn("range", "move", it["id"], "--from", "n8", "--to", f"n{number % 5 + 1}")
        if until(0.1, one_has_ended, 0.01) and not CONTROL:
            break
    need(until(20, one_has_ended, 0.01), "no move ends")
    if CONTROL:
        for move in cluster.spawned[1:]:
            move.wait()
        time.sleep(3)
    cluster.freeze(*LOST)
    cluster.kill(*LOST)
    time.sleep(12)
    done = cluster.try_to("range", "recover", "--lost", ",".join(LOST), "--report", cluster.report_file)
    need(not done.returncode or "lacks the writes" in done.stderr, "the command fails for another reason")
    return not done.returncode, f"`range recover` ends with {done.returncode}"


play(story)
