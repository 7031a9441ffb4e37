#!/usr/bin/env python3
"""A planned move by restore: the writers have stopped. The operator revokes a client's name and changes a setting, runs `backup now` and
`backup stop`, which both succeed, and restores the archive onto new nodes. There is no fault.

What must happen: a revoked name is refused "after a restore" (promise 84), and the newest settings and revoked names carry over (118).
`backup now` waits "until the archive has all that was answered so far" (its help; 69).

What happens: the restored cluster has no revoked name, and the old setting. The names of removed nodes are in the same note.
The window is the rest of a tick, which is 10 s here. With the default tick, the note was stale in two of five tries.

Cause: a node updates notes/settings only just before it stores slices (`carry_out` in crates/node/src/shipping/slices.rs), and
`wait_until_restorable` (crates/tessera/src/backup/restorable.rs) asks only about rows, so on an idle cluster it returns at once.
A fix: have nodes report the epoch whose settings are archived, and wait for that too.

It imports small_cluster.py of the record's scripts. CONTROL=1 lets a tick pass before `backup now`.
"""

import os
import subprocess
import time

from small_cluster import CONTROL, Cluster, play


class TlsCluster(Cluster):
    def start(self, *nodes: str, wait: bool = False) -> None:
        certs = Cluster.all[0].folder / "certs"
        if not certs.exists():
            for words in [
                ["ca"],
                ["admin", "alice"],
                *(["node", node, "--host", "127.0.0.1"] for node in nodes),
            ]:
                subprocess.run(["tessera", "cert", *words, "--dir", certs], capture_output=True, check=True)
        for node in nodes:
            os.environ["TESSERA_CERTS"] = str(certs / node)
            super().start(node, wait=False)
        os.environ["TESSERA_CERTS"] = str(certs / "alice")


def story() -> tuple[bool, str]:
    old = TlsCluster(3, zones="abc")
    old.found({"": "n1 n2 n3"})
    old.must("put", "acct/alice", 100)
    old.must("backup", "start", "--to", old.archive, "--tick", "10s")
    time.sleep(11.5 - time.time() % 10)
    old.must("cert", "revoke", "thief", "--force")
    old.must("settings", "--moves-per-node", 17)
    time.sleep(11 if CONTROL else 1)
    old.must("backup", "now")
    old.must("backup", "stop")
    time.sleep(2)
    old.kill(*old.ports)
    new = TlsCluster(3, zones="abc", archive=old.archive)
    new.must("init", "--restore", old.archive)
    revoked, moves = new.must("cert", "revoked")["revoked"], new.must("settings")["moves_per_node"]
    return (revoked, moves) == (
        ["thief"],
        17,
    ), f"the restored cluster has revoked {revoked}, and moves-per-node is {moves}, which was set to 17"


play(story)
