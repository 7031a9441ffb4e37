#!/usr/bin/env python3
"""Takes stores that compact all the time to this release, back to the older one, and then into tiers.

The buffers are tiny, so that level 0 fills every second. Each stage has audited transfers, statements and moves, and ends
with a check of all replicas and their seals. In tiers a node is killed every few seconds.
"""

import argparse
import json
import sys
import time
from pathlib import Path

from roll import NAMES, RELEASE_0_9, ROOT, build_old, check_logs

from nodes import PATIENCE_SECONDS, Cluster, temporary_cluster

SMALL_STORE = ["--write-buffer", "32KiB", "--disk-quota", "1GiB"]
LOAD = "bench transfer --any-cluster --json --accounts 2000 --row-bytes 1000 --statements-per-second 50"
SECONDS_PER_CRASH = 4


def restart(cluster: Cluster, binary: Path) -> None:
    for name in NAMES:
        cluster.stop(name)
        cluster.start(name, binary)
        cluster.await_ready(name)


def carry_load(cluster: Cluster, stage: str, options: argparse.Namespace, *, crashes: bool = False) -> None:
    load = cluster.spawn(f"{LOAD} --rate {options.rate} --seconds {options.seconds} --moves-per-second 0.2")
    for name in (NAMES * options.seconds)[: crashes * options.seconds // SECONDS_PER_CRASH]:
        time.sleep(SECONDS_PER_CRASH / 2)
        cluster.crash(name)
        cluster.start(name, cluster.command)
        cluster.await_ready(name)
    result = json.loads(load.communicate(timeout=options.seconds + 2 * PATIENCE_SECONDS)[0])
    print(stage, json.dumps(result))
    if load.returncode or result["errors"] or result["audit"] != "ok":
        sys.exit(f"a transfer or the audit has failed {stage}")
    cluster.run("check --dry-run")
    check_logs(cluster)


def count_in_tiers(cluster: Cluster) -> int:
    return sum((cluster.folder / name / "current/store/has-tiers").exists() for name in NAMES)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", nargs="?", type=Path, help="the older binary (default: built from git)")
    parser.add_argument("--new", type=Path, default=ROOT / "target/release/tessera")
    parser.add_argument("--rate", type=int, default=500, help="transfers a second")
    parser.add_argument("--seconds", type=int, default=20, help="of each stage")
    parser.add_argument("--base-port", type=int, default=7401)
    options = parser.parse_args()
    old, new = (options.old or build_old(RELEASE_0_9)).resolve(), options.new.resolve()

    with temporary_cluster(old, len(NAMES), options.base_port) as cluster:
        cluster.flags = SMALL_STORE
        for name in NAMES:
            cluster.start(name, old)
        cluster.run("init")
        cluster.command = new
        carry_load(cluster, "at first", options)
        for stage, binary in [("upgraded", new), ("rolled back", old)]:
            restart(cluster, binary)
            carry_load(cluster, stage, options)
        restart(cluster, new)
        if count_in_tiers(cluster) > 0:
            sys.exit("tiers have begun before the upgrade was finalized")
        cluster.run("upgrade finalize")
        carry_load(cluster, "finalized", options)
        if count_in_tiers(cluster) < len(NAMES):
            sys.exit("tiers have not begun")
        for _ in range(2):
            carry_load(cluster, "with crashes", options, crashes=True)


if __name__ == "__main__":
    main()
