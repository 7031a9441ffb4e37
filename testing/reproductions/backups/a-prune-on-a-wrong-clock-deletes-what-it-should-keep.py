#!/usr/bin/env python3
"""A backup is some seconds old, and has two bases. `tessera backup prune --keep 7d` runs on a machine whose clock is eight days ahead.
All nodes have the right time. It needs `cc`.

What must happen: a prune "deletes what no time in the last seven days needs" (docs/backup.md), and wrong clocks are within the
fault model (docs/promises.md). So every time since the backup began can still be exported, whether or not the command fails.

What happens: all history before the newest base is deleted for good, with exit code 0. `prune` in
crates/tessera/src/backup/upkeep.rs counts back from its own clock, though the archive shows that the newest write is eight days
older than that. journal/decisions/ticks.md names this as open, and no document does.

A fix: count back from the earlier of the clock and the archive's newest time. CONTROL=1 has the right clock.
"""

import os
import subprocess
import time

from small_cluster import CONTROL, Cluster, play, puts

AHEAD = """#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += 8 * 86400;
    return failed;
}"""


def story():
    cluster = Cluster(3, zones="abc")
    cluster.found({"": "n1 n2 n3"})
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-o", cluster.folder / "ahead.so", "-"],
        input=AHEAD,
        text=True,
        check=True,
    )
    cluster.must("backup", "start", "--to", cluster.archive)
    cluster.commit("n1", puts({"acct/alice": 100}))
    before = cluster.must("backup", "now")["at"]
    cluster.commit("n1", puts({"acct/alice": 0}))
    time.sleep(3)
    cluster.must("backup", "now", "--base")
    time.sleep(3)
    clock = {} if CONTROL else {"LD_PRELOAD": str(cluster.folder / "ahead.so")}
    subprocess.run(
        ["tessera", "backup", "prune", "--from", cluster.archive, "--keep", "7d"],
        env=os.environ | clock,
        timeout=60,
    )
    export = cluster.run("export", "--from", cluster.archive, "--at", before)
    print(export.stderr, end="")
    return (
        export.returncode == 0,
        f"after the prune, an export of ten seconds ago ends with {export.returncode}",
    )


play(story)
