#!/usr/bin/env python3
"""A node is killed after some writes, and started again. Its disk is full for a moment: the link of one new table into
RocksDB's folder gets ENOSPC, as when the folder needs another block, and every other call succeeds. (A write to the manifest
does the same, if there is room again at once.)

What must happen: a full disk ends no node, and it becomes ready by itself (promise 9).

Cause: when the adoption of a drained table fails, `Tables::adopt` (crates/store/src/tables.rs) calls
`Offered::keep`, and the error waits in the `Drainer`'s thread until the next `Store::write`. A `Store::flush` that comes first, as
at the end of a replay or at a checkpoint, drains again, and `Offered::offer` (tables/offered.rs) gives "an earlier table could
not be adopted". `Error::is_lack_of_room` (crates/node/src/error.rs) finds no lack of room in that, so the node exits with 74.
The drain of `free_all` (reclaim.rs) drops its error altogether, and so leaves the same for any later drain.
A fix: have `Offered::keep` keep the cause, and repeat it.

CONTROL=1 has a write to a drained table fail instead.
"""

import os

from small_disks import Cluster, end, failing_disk, wait_for
from tessera import Client, Transaction

CALLS = "write */drained/*" if os.environ.get("CONTROL") else "link */rows-v2/*"

with Cluster(3, ["--small"]) as cluster:
    node = cluster.nodes[0]
    cluster.found("--ranges", "1")
    client = Client(cluster.addresses[1:])
    for _ in range(6):
        # A larger buffer keeps the rows in the journal, as a kill in the middle of a drain would.
        node.stop()
        node.flags, node.wrapper = ["--small", "--write-buffer", "64MiB"], []
        node.start()
        wait_for(node.is_ready, 30)
        client.transact(Transaction().put("row", os.urandom(1_000_000)), timeout=30)
        cluster.run("check")
        node.stop()
        node.flags, node.wrapper = ["--small"], failing_disk(node, kind="room", match=CALLS, at=1)
        node.start()
        if not wait_for(lambda: node.is_ready() or node.process.poll() is not None, 30):
            end(1, "BUG: the node does not become ready")
        if node.process.poll() is not None:
            print(*node.log().strip().splitlines()[-2:], sep="\n")
            end(1, f"BUG: after one call found no room, the node ended with code {node.process.returncode}")
    end(0, "the node outlasted every such moment") if "FAILING" in node.log() else end(2, "no call failed")
