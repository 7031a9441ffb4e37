#!/usr/bin/env python3
"""All nodes' clocks are two days ahead for some seconds, during which one row is written. The clocks are then right again, and all
writers have stopped. The operator imports the cluster's rows, once from the nodes and once from an export. It needs `cc`.

What must happen: `import --from-cluster` stores nothing only "if a row has changed", and `import FILE` takes the lines that an
export prints (docs/backup.md). Wrong clocks are within the fault model.

What happens: both are refused, the first with the advice to stop all writers. Both compare versions with the command's own clock
(crates/tessera/src/import.rs and import/cluster.rs). After such a jump timestamps stay ahead for sixteen days (promise 10),
and the only way round is a wrong clock, or dropping all versions.

A fix: date the new archive after its greatest version. CONTROL=1 has no jump.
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
    if (clock == CLOCK_REALTIME && !access(getenv("JUMP"), F_OK)) time->tv_sec += 2 * 86400;
    return failed;
}"""


def story():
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
    time.sleep(8)
    cluster.commit("n1", puts({"acct/alice": 100}))
    jump.unlink(missing_ok=True)
    time.sleep(8)
    cluster.must("backup", "now")
    (lines := cluster.folder / "rows").write_text(cluster.run("export", "--from", cluster.archive).stdout)
    sources = [["--from-cluster", cluster.address("n1")], [lines]]
    imports = [
        cluster.run("import", *source, "--to", f"{cluster.archive}{n}") for n, source in enumerate(sources)
    ]
    print(*(it.stderr for it in imports), sep="", end="")
    return not any(
        it.returncode for it in imports
    ), f"the two imports end with {[it.returncode for it in imports]}"


play(story)
