#!/usr/bin/env python3
"""Has a release write an archive that every later one must restore and follow.

usage: write_archive.py BINARY ARCHIVE.tar.gz

It has two bases, a split, joined objects, quiet adds, a delete and a declined payment. Beside it are the export and the
feed that the release printed. crates/tessera/tests/commands/backups/old_archives.rs reads them.
"""

import json
import os
import subprocess
import sys
import tarfile
from pathlib import Path

from nodes import Cluster, temporary_cluster

FIRST_PORT = 19700


def pay(cluster: Cluster) -> None:
    for amount in range(1, 6):
        cluster.run("txn", f"add alice -{amount}", f"quiet-add zoe {amount}")
    cluster.run("bench transfer --any-cluster --accounts 10 --row-bytes 8 --rate 20 --seconds 2")


def main(binary: Path, packed: Path) -> None:
    with temporary_cluster(binary, 3, FIRST_PORT) as cluster:
        os.environ["TESSERA_ARCHIVES"] = url = f"file://{cluster.folder}/archive"
        for name in cluster.ports:
            cluster.start(name, binary)
        cluster.run("init --ranges 2 --retention 50years")
        for key in ["alice", "gone"]:
            cluster.run(f"put {key} 100")
        # The first tick sets the period, which is then short enough for objects to be joined.
        for tick in ["10ms", "500ms"]:
            cluster.run(f"backup start --to {url} --tick {tick}")
        for line in ["range split m", "backup now --base", "delete gone"]:
            pay(cluster)
            cluster.run(line)
        cluster.run("txn", "if alice >= 1000", "add alice -1000", code=6)
        at = json.loads(cluster.run("backup stop --json"))["at"]
        cluster.kill()

        for name, line in [("export", f"export --at {at}"), ("feed", f"feed --until {at}")]:
            output = subprocess.check_output([binary, *line.split(), "--from", url])
            (cluster.folder / f"{name}.jsonl").write_bytes(output)
        with tarfile.open(packed, "w:gz") as tar:
            for name in ["archive", "export.jsonl", "feed.jsonl"]:
                tar.add(cluster.folder / name, name)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(Path(sys.argv[1]).resolve(), Path(sys.argv[2]))
