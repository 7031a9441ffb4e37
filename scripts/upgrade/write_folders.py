#!/usr/bin/env python3
"""Has a release write the data folders that every later one must open.

usage: write_folders.py BINARY ARCHIVE.tar.gz

The nodes are killed under load, while a range is moving, a replica has lost rows to a bad block, and a
node refills after it has set its disk aside. The map has the secret of a removal.
crates/tessera/tests/commands/old_folders.rs opens the archive, on the same ports.
"""

import json
import sys
import tarfile
import time
from pathlib import Path

from nodes import Cluster, temporary_cluster, wait_until

FIRST_PORT = 19700
NAMES = ["n1", "n2", "n3", "n4", "n5"]
LOAD = "bench transfer --any-cluster --accounts 100 --row-bytes 8 --rate 500"


def found(cluster: Cluster) -> None:
    for line in ["ca", *(f"node {name} --host 127.0.0.1" for name in cluster.ports), "admin admin"]:
        cluster.run(f"cert {line}")
    for name in cluster.ports:
        cluster.start(name, cluster.command)
    cluster.run("init --ranges 4 --retention 50years")
    cluster.run("settings --autopilot paused")
    cluster.run("node drain n6")
    cluster.run("node remove n6")


def spoil_a_block(cluster: Cluster, name: str) -> None:
    cluster.stop(name)
    table = max((cluster.folder / name).rglob("*.sst"), key=lambda file: file.stat().st_size)
    contents = bytearray(table.read_bytes())
    contents[150_000] ^= 1
    table.write_bytes(contents)
    cluster.start(name, cluster.command)
    wait_until("the damage shows", lambda: cluster.status()["ranges"][0].get("damaged"))


def main(binary: Path, archive: Path) -> None:
    with temporary_cluster(binary, 6, FIRST_PORT) as cluster:
        found(cluster)
        cluster.run(f"{LOAD} --seconds 2")
        for row in range(10):
            cluster.run(f"put a/{row}", str(row) * 100_000)
        cluster.run("check --dry-run")
        cluster.run("settings --copy-rate 1")

        ranges = cluster.status()["ranges"]
        spoil_a_block(cluster, ranges[0]["replicas"][0])
        outsider = next(name for name in reversed(NAMES) if name not in ranges[0]["replicas"])
        cluster.run(f"node disown {outsider}")
        wait_until("a disk is set aside", (cluster.folder / outsider / "set-aside/1/NOTE").exists)
        wait_until("a range is moving", lambda: cluster.status()["moves"])

        cluster.spawn(f"{LOAD} --seconds 60")
        time.sleep(3)
        status = cluster.status()
        assert status["moves"] and status["ranges"][0]["damaged"]
        adds = [json.loads(cluster.run("txn --json", "add a/count 1", "add z/count 1")) for _ in range(20)]
        cluster.kill()

        facts = {"map_hash": status["map_hash"], "count": len(adds), "last_id": adds[-1]["id"]}
        (cluster.folder / "facts.json").write_text(json.dumps(facts))
        with tarfile.open(archive, "w:gz") as packed:
            for name in [*NAMES, "facts.json"]:
                packed.add(cluster.folder / name, name, filter=lambda it: None if "/LOG" in it.name else it)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(Path(sys.argv[1]).resolve(), Path(sys.argv[2]))
