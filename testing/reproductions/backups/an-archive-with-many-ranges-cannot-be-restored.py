#!/usr/bin/env python3
"""Three nodes hold 1,200 ranges, and have a backup that `tessera backup verify` passes. They are lost, and three empty nodes
are restored from the archive as docs/backup.md says. KEY=1000 RANGES=40 shows the same with few ranges that start at long keys.

What must happen: the cluster is founded with the archive's rows. An archive can be restored onto a cluster of any size
(docs/backup.md, Restore; docs/promises.md, 13).

What happens: "n4 cannot load its ranges: request: is too large; a message has at most 65536 bytes". The error advises to run the
command again. `--ranges` is no way round it, since that only adds to the archive's ranges.

The cause: `init --restore` sends each node the bounds of all its ranges in one `LoadRequest` (crates/tessera/src/restore/load.rs),
and the node reads that call under `QUESTION_BYTES_MAX` (crates/server/src/grpc.rs), which is 64 KiB: some 1,100 ranges with
the shortest keys.

A fix: read `Load` under `ADMIN_BYTES_MAX`, as `Found` is.

CONTROL=1 has half as many ranges.
"""

from machines import CONTROL, Cluster, add, end, get, new_id, os, say

RANGES, KEY = int(os.environ.get("RANGES", 1200)) // (2 if CONTROL else 1), int(os.environ.get("KEY", 0))

with Cluster("abcabc") as cluster:
    os.mkdir(f"{cluster.folder}/archive")
    archive, old, new = f"file://{cluster.folder}/archive", cluster.nodes[:3], cluster.nodes[3:]
    for node in cluster.nodes:
        node.flags += ["--archives", archive]
    splits = [word for number in range(RANGES) for word in ("--split-at", f"doc/{number:04}".ljust(KEY, "x"))]
    cluster.found(*(splits if KEY else ["--ranges", RANGES]), founders=3)
    old[0].run(add(b"acct/alice", 100), id=new_id(b"acct/alice"))
    cluster.command("backup", "start", "--to", archive, "--tick", "3s")
    cluster.command("backup", "now")
    say(cluster.command("backup", "verify", "--from", archive).strip())
    for node in old:
        node.stop()
    for node in new:
        node.start()
    told = cluster.command("init", "--restore", archive, *os.environ.get("FLAGS", "").split(), check=False)
    if not told.endswith("[exit 0]"):
        end(1, "the restore failed: " + " ".join(told.splitlines()[-2:]))
    balance = [entry.value for entry in new[0].run(get(b"acct/alice")).results[0].entries]
    end(int(balance != [b"100"]), f"the restored balance is {balance}")
