#!/usr/bin/env python3
"""A node starts, and one opening of RocksDB's file CURRENT gets EMFILE. The script tries each such opening in turn.

What must happen: the node goes on, or exits with 71 and advises raising the limit (docs/troubleshooting.md, Exit codes).

Cause: RocksDB opens CURRENT to test for direct I/O, and turns any failure into "Direct I/O is not supported by the specified DB".
`shortage` (crates/node/src/error.rs) goes by the text, so the node exits with 74, and advises replacing the disk.
A fix: open the store again after that error, since it never asks for direct I/O.

CONTROL=1 has the opening of the manifest fail instead.
"""

import os

from small_disks import Cluster, end, failing_disk, wait_for

with Cluster(3, ["--small"]) as cluster:
    node = cluster.nodes[0]
    cluster.found("--ranges", "1")
    for number in range(1, 10):
        node.stop()
        node.wrapper = failing_disk(
            node,
            kind="files",
            match="open */MANIFEST-*" if os.environ.get("CONTROL") else "open */CURRENT",
            at=number,
        )
        node.start()
        wait_for(lambda: node.is_ready() or node.process.poll() is not None, 20)
        if node.process.poll() not in (None, 71):
            print(node.log().strip().splitlines()[-1])
            end(1, f"BUG: the node ended with code {node.process.returncode}")
    end(0, "each lack of files was called that") if "FAILING" in node.log() else end(2, "no opening failed")
