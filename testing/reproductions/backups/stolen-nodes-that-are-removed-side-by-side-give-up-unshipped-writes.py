#!/usr/bin/env python3
"""The archive is away, and a payment commits on three nodes. Their keys leak, so the operator drains them, and then runs
`node remove --stolen` for all three side by side, without `--force`. The archive returns.

What must happen: "The command refuses to give up the last copy of unshipped writes" (docs/security.md), so one node stays,
and the archive gets the payment.

What happens: all three are removed, and the archive has a gap at the payment's time.

Cause: `check_loss` (crates/tessera/src/backup/last_copy.rs) counts on the logs of the other two nodes, and the removal that
follows it (crates/tessera/src/node/stolen.rs) is not bound to the map by which that was judged.

CONTROL=1 runs one command after the other.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from secure_cluster import SecureCluster
from small_cluster import CONTROL, need, play, puts, until, verdict

STOLEN = ["n1", "n2", "n3"]


def story():
    cluster = SecureCluster(6, zones="abc")
    cluster.found({"": " ".join(STOLEN)})
    cluster.must("backup", "start", "--to", cluster.archive)
    (cluster.folder / "archive").rename(cluster.folder / "away")
    paid = cluster.transact("n1", puts({"paid": 1}))
    need(verdict(paid) == "COMMITTED", "the payment does not commit")
    time.sleep(2)
    for node in STOLEN:
        cluster.must("node", "drain", node)

    def remove(node):
        words = ["tessera", "node", "remove", node, "--stolen", "--addr", cluster.address("n4")]
        return subprocess.run(words, capture_output=True).returncode

    with ThreadPoolExecutor(1 if CONTROL else len(STOLEN)) as pool:
        codes = list(pool.map(remove, STOLEN))
    (cluster.folder / "away").rename(cluster.folder / "archive")
    at = int.from_bytes(paid.outcome.version[:8], "big") + 1

    def export():
        words = ["tessera", "export", "--from", cluster.archive, "--at", str(at)]
        return subprocess.run(words, capture_output=True, text=True)

    is_whole = until(15, lambda: export().returncode == 0, pause=1)
    need(is_whole or 4 not in codes, "a node was kept, but has not shipped yet")
    return is_whole, f"the removals ended with {codes}, and the export says: {export().stderr.strip()}"


play(story)
