#!/usr/bin/env python3
"""Four nodes have disks of 128 MiB. A range of 60 MiB is on n1, n2 and n4, and the small ranges on either side of it are
on n1, n2 and n3. n4 is drained, so n3 must take the large range. It would then hold just what n1 and n2 hold already.

What must happen: the drain ends without being turned back for lack of room. The operator has planned
"for their disks to be at most two thirds full afterwards" (docs/operations.md, promise 41).

What happens: the copy is turned back again and again, and the drain says that it "does not fit on n3", which is nearly empty.
It advises to add a node or grow the disks. On these small disks the move gets through by itself after about a minute and
a half, which the script does not wait for.

Cause: `room_for_copies` (crates/store/src/headroom.rs) counts a copy twice if it lands among the rows of another table, to
keep room for their compaction. A compaction would cut that table at the edges of the ranges, but the copy starts none.

REPAIR=1 kills n4 instead, and waits for the repair. CONTROL=1 has disks of twice the size.
"""

import os
import time

from small_cluster import CONTROL, Cluster, need, play, puts, until


def story():
    cluster = Cluster(4, ["--disk-quota", "256MiB" if CONTROL else "128MiB"])
    cluster.found({"": "n1 n2 n3", "b": "n1 n2 n4", "c": "n1 n2 n3"}, system="n1 n2 n3")
    for number in range(16):
        cluster.commit("n1", puts({f"{side}/{number:03}": os.urandom(2 << 10) for side in "ac"}))
    for number in range(60):
        cluster.commit("n1", puts({f"b/{number:03}/{row:02}": os.urandom(16 << 10) for row in range(64)}))
    cluster.stop("n3")  # In place of the time after which its rows are in a table.
    cluster.start("n3")
    time.sleep(3)
    if os.environ.get("REPAIR"):
        cluster.must("settings", "--repair", "on", "--repair-after", "5s")
        cluster.kill("n4")
    else:
        drain = cluster.run("node", "drain", "n4", timeout=10)
        print(*(drain.stderr + drain.stdout).splitlines()[-2:], sep="\n")

    def has_moved():
        large = cluster.must("status")["ranges"][1]
        return "n4" not in large["replicas"] and not large["moving"]

    if until(20, has_moved, 1):
        return True, "n3 has taken the range"
    refusals = need(cluster.count("n3", "no_room_for_copy"), "the move waits, but not for room")
    return False, f"n3 has found no room {refusals} times for a range that takes under half of its disk"


play(story)
