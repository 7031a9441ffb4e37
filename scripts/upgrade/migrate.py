#!/usr/bin/env python3
"""Takes a cluster that the last release serves at a retired version to this release, under audited load.

One node is upgraded too early, must be shut out, and goes back. Then all are killed, with attempts and moves in flight,
and started with this release. They must begin version 9 by themselves, and lose nothing. One of them can still go back.
"""

import argparse
import json
import os
import sys
import time
from pathlib import Path

from roll import NAMES, RELEASE_0_9, ROOT, build_old, check_logs

from nodes import PATIENCE_SECONDS, temporary_cluster, wait_until

LOAD_SECONDS = 25


def migrate(old: Path, new: Path, version: int, first_port: int) -> None:
    with temporary_cluster(old, len(NAMES), first_port) as cluster:

        def restart(name: str, binary: Path) -> None:
            cluster.stop(name)
            cluster.start(name, binary)

        os.environ["TESSERA_ARCHIVES"] = archive = f"file://{cluster.folder}/archive"
        for name in NAMES:
            cluster.start(name, old)
        cluster.run(f"init --cluster-version {version}")
        # Version 7 has no backups.
        if version > 7:
            cluster.run(f"backup start --to {archive}")
        transfers = "bench transfer --any-cluster --rate 1000 --moves-per-second 2 --json"
        cluster.run(f"{transfers} --seconds 2")
        load = cluster.spawn(f"{transfers} --seconds {LOAD_SECONDS}")

        restart("n5", new)
        wait_until("n5 says why it is alone", lambda: "which this release does not" in cluster.log("n5"))
        time.sleep(3)
        restart("n5", old)
        cluster.await_ready("n5")
        if cluster.status()["cluster_version"] != version:
            sys.exit("one node has changed the cluster's version")

        time.sleep(3)
        for name in NAMES:
            cluster.crash(name)
        cluster.command, began = new, time.monotonic()
        for name in NAMES:
            cluster.start(name, new)
        wait_until("a write commits", lambda: cluster.spawn("put migrated 1").wait() == 0)
        print(f"version {version}: served again after {time.monotonic() - began:.1f} s", file=sys.stderr)
        for name in NAMES:
            cluster.await_ready(name)
        restart("n1", old)
        cluster.await_ready("n1")
        if cluster.status()["cluster_version"] != 9:
            sys.exit("the cluster is not at version 9")

        output, _ = load.communicate(timeout=LOAD_SECONDS + PATIENCE_SECONDS)
        print(output, end="")
        if json.loads(output)["audit"] != "ok":
            sys.exit("the audit has failed")
        cluster.run("check --dry-run")
        if version > 7:
            cluster.run("backup stop")
            cluster.run(f"backup verify --from {archive}")
        check_logs(cluster)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", nargs="?", type=Path, help="the older binary (default: built from git)")
    parser.add_argument("--new", type=Path, default=ROOT / "target/release/tessera")
    parser.add_argument("--base-port", type=int, default=7401)
    options = parser.parse_args()
    old = (options.old or build_old(RELEASE_0_9)).resolve()
    for version in [7, 8]:
        migrate(old, options.new.resolve(), version, options.base_port)


if __name__ == "__main__":
    main()
