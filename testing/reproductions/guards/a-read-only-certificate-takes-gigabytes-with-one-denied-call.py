#!/usr/bin/env python3
"""A call that a certificate may not make must be denied before it is decoded.

A read-only certificate sends `Admin/Mend` with 64 MiB of empty rows, each of which has two bytes on the wire and about
a hundred in memory. The node must keep near its budget of 384 MiB for callers (docs/security.md).

With CONTROL=1 as many bytes are in one row.
"""

import time

from faulty_cluster import GuardedCluster
from small_cluster import CONTROL, play
from tessera._wire import admin_pb2

BYTES, ALLOWED_MIB = (64 << 20) - 64, 384 + 256


def story() -> tuple[bool, str]:
    cluster = GuardedCluster(3, "abc", small=False).init()
    cluster.certify("read-only", "reports", "--prefix", "reports/")
    row = admin_pb2.MendRequest(rows=[{"value": bytes(BYTES - 32)} if CONTROL else {}]).SerializeToString()
    before = cluster.memory_mib("n1", "VmHWM")
    code = cluster.call_as("reports", "n1", "Admin/Mend", row * (BYTES // len(row)))
    time.sleep(3)
    if cluster.processes["n1"].poll() is not None:
        return False, "the node has ended"
    grown = cluster.memory_mib("n1", "VmHWM") - before
    return grown <= ALLOWED_MIB, f"the call ends with {code}, and the node grows by {grown} MiB"


play(story)
