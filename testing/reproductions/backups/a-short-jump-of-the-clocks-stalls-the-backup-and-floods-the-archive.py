#!/usr/bin/env python3
"""Under a backup with the default tick, the nodes' clocks are 20 years ahead for six seconds, as after a time server's week rollover.
They are then right again, and a payment commits. It needs `cc`.

What must happen: once a fault ends, everything goes on by itself (promises 12, 13 and 31), and the archive keeps up (73).

What happens: before it ships the payment, a node stores an empty object in a new folder for every five minutes of the jump: two million,
one after another. For all that time, which is hours on a bucket, no confirmed write reaches the archive or the feed, and a busy cluster's
logs would overflow into a gap. Afterwards `verify` and `prune` have to visit each of those periods, and none is old enough to be pruned.

Cause: all slices of an object must lie in one period, so `Segments::plan` (crates/changelog/src/segments.rs) ends each order at
`period_end`, even if it has no write. A fix: let one object vouch for any number of empty periods.

It imports small_cluster.py of the record's scripts. CONTROL=1 has no jump.
"""

import os
import subprocess
import time

from small_cluster import CONTROL, Cluster, play, puts

AHEAD = """#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && !access(getenv("JUMP"), F_OK)) time->tv_sec += 20 * 365 * 86400;
    return failed;
}"""


def story() -> tuple[bool, str]:
    cluster = Cluster(3, zones="abc")
    cluster.found({"": "n1 n2 n3"})
    shim, jump = cluster.folder / "ahead.so", cluster.folder / "jump"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", shim, "-"], input=AHEAD, text=True, check=True)
    cluster.kill(*cluster.ports)
    os.environ.update(LD_PRELOAD=str(shim), JUMP=str(jump))
    cluster.start(*cluster.ports)
    del os.environ["LD_PRELOAD"]
    cluster.must("backup", "start", "--to", cluster.archive)
    if not CONTROL:
        jump.touch()
    time.sleep(6)
    jump.unlink(missing_ok=True)
    time.sleep(4)
    cluster.commit("n1", puts({"acct/alice": 100}))
    now = cluster.run("backup", "now", timeout=20).returncode
    periods = len(os.listdir(cluster.folder / "archive" / "slices"))
    return (
        now == 0 and periods < 100,
        f"`backup now` ends with {now} (124 is 20 s without an end), and the archive has {periods} periods",
    )


play(story)
