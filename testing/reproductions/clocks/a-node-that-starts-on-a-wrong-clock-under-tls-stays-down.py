#!/usr/bin/env python3
"""Under TLS, a node restarts while its machine's clock is two hours slow, soon after its certificate was made or renewed.
A clock that has fallen back to 1970 does the same at any time. Five seconds later the clock is set right.
The script restarts the node just as deploy/tessera.service would.

What must happen: wrong clocks only cost time (13), "once the faults end, everything goes on by itself" (12), and "a kill, a
crash, a pause or a full disk never needs an operator" (README.md).

What happens: the node exits with 78, since its own certificate is "not valid yet". The unit never restarts after 78, so the
node stays down although its clock, files and disk are right. If a majority starts so, the cluster stays down.

Cause: `Credentials::new` in crates/access/src/credentials.rs verifies the holder's own chain at `SystemTime::now()`, and
`serve` takes every failure of that for a bad config. It could wait, or exit with a code after which the unit restarts.

CONTROL=1 leaves the clock alone.
"""

import os
import re
import struct
import subprocess
import time

from scene import repo
from secure_cluster import SecureCluster
from small_cluster import CONTROL, play


def story():
    unit = (repo() / "deploy/tessera.service").read_text()
    final = re.search("^RestartPreventExitStatus=(.*)", unit, re.MULTILINE)[1].split()
    cluster = SecureCluster(3, zones="abc")
    cluster.found({"": "n1 n2 n3"})
    shim, dials = cluster.folder / "machine.so", cluster.folder / "dials"
    source = repo() / "testing/reproductions/lib/machine.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, source], check=True)
    dials.write_bytes(struct.pack("3q", 0 if CONTROL else -7200 * 10**9, 0, 0))
    cluster.kill("n3")
    os.environ.update(LD_PRELOAD=str(shim), MACHINE=str(dials))
    for second in range(40):
        code = cluster.processes["n3"].poll()
        if code is not None and str(code) not in final:
            cluster.start("n3", wait=False)
        if second == 5:
            with open(dials, "r+b") as file:
                file.write(bytes(8))
        time.sleep(1)
        if second > 5 and getattr(cluster.report("n3"), "serving", False):
            return True, "n3 serves again"
    last = (cluster.folder / "n3.log").read_text().splitlines()[-1]
    return False, f"n3 is still down 35 s after its clock was set right, with code {code}: {last}"


play(story)
