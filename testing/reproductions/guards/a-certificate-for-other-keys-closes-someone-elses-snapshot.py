#!/usr/bin/env python3
"""A certificate for other keys must not end someone else's snapshot, even if it has seen that snapshot's name.

A name is the snapshot's id followed by its prefixes. A read-only caller sends `Close` with that id and its own prefix.

With CONTROL=1 it sends the name as it is.
"""

import time

from faulty_cluster import GuardedCluster
from small_cluster import CONTROL, need, play
from tessera._wire import tessera_pb2 as pb


def story() -> tuple[bool, str]:
    cluster = GuardedCluster(3, "abc").init()
    cluster.certify("read-write", "payroll", "--prefix", "salary/")
    cluster.certify("read-only", "shop", "--prefix", "shop/")
    cluster.must("put", "salary/1", "100")
    name = pb.OpenSnapshotResponse.FromString(
        cluster.call_as("payroll", "n1", "Snapshots/Open", b"")
    ).snapshot
    read = pb.ReadSnapshotRequest(
        snapshot=name, scan={"start": b"salary/", "end": b"salary0"}
    ).SerializeToString()
    need(
        type(cluster.call_as("payroll", "n1", "Snapshots/Read", read)) is bytes,
        "the snapshot cannot be read at first",
    )
    need(b"\x07salary/" in name, "the name does not have the prefix")
    sent = name if CONTROL else name.replace(b"\x07salary/", b"\x05shop/")
    cluster.call_as(
        "shop", "n2", "Snapshots/Close", pb.CloseSnapshotRequest(snapshot=sent).SerializeToString()
    )
    time.sleep(1)
    answer = cluster.call_as("payroll", "n1", "Snapshots/Read", read)
    return type(answer) is bytes, f"the next read of the snapshot gets {answer}"


play(story)
