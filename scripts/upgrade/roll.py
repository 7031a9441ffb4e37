#!/usr/bin/env python3
"""Upgrades a cluster of the older release node by node, rolls it back, upgrades it again and finalizes.

All the while it commits audited transfers and moves a range a second, with a backup running. An error, a failed audit
or an archive that does not verify fails the run. So does any one range that has transfers waiting and answers
none for over 250 ms, and a move that fails although its newcomer was running.
At the end the older release must refuse a folder, and be refused as a peer.
"""

import argparse
import io
import json
import os
import subprocess
import sys
import tarfile
import time
from pathlib import Path

from nodes import PATIENCE_SECONDS, Cluster, temporary_cluster, wait_until

ROOT = Path(__file__).resolve().parents[2]
RELEASE_0_9, RELEASE_0_10 = "f5448d2f", "ec2cf762"
LAST_RELEASE = RELEASE_0_10
STALL_MS_MAX = 250
NAMES = ["n1", "n2", "n3", "n4", "n5"]


def build_old(commit: str) -> Path:
    source = ROOT / "target" / commit
    if not source.exists():
        tree = subprocess.check_output(["git", "archive", commit], cwd=ROOT)
        with tarfile.open(fileobj=io.BytesIO(tree)) as packed:
            packed.extractall(source)
    build = "cargo build --release --locked -p tessera --target-dir target"
    subprocess.run(build.split(), cwd=source, check=True)
    return source / "target/release/tessera"


def failed_moves(cluster: Cluster) -> list[str]:
    return [line.strip() for line in cluster.log("commands").splitlines() if "the move of range" in line]


def roll(cluster: Cluster, binary: Path, pause: float) -> int:
    """Returns how many moves have failed because the benchmark asked the node that was restarting."""
    unheard = 0
    for name in NAMES:
        before = len(failed_moves(cluster))
        cluster.stop(name)
        cluster.start(name, binary)
        cluster.await_ready(name)
        if name != NAMES[-1]:
            cluster.run("upgrade finalize", code=4)
        time.sleep(pause)
        unheard += sum(f"failed: {name}" in line for line in failed_moves(cluster)[before:])
    return unheard


def check_refusals(cluster: Cluster, old: Path) -> None:
    cluster.stop("n5")
    if cluster.start("n5", old).wait(PATIENCE_SECONDS) != 65:
        sys.exit("the older release has not refused the folder")
    cluster.start("n5", cluster.command)
    cluster.await_ready("n5")

    cluster.ports["n6"] = cluster.ports["n5"] + 3
    cluster.start("n6", old)
    wait_until("an older joiner is told why not", lambda: "upgrade the older one" in cluster.log("n6"))
    if len(cluster.status()["nodes"]) != len(NAMES):
        sys.exit("the older release has joined")


def check_logs(cluster: Cluster, names: list[str] = NAMES) -> None:
    for name in names:
        for sign in [
            "panicked",
            "cannot be trusted",
            "no message that this version understands",
            "not add up",
        ]:
            if sign in cluster.log(name):
                sys.exit(f"the log of {name} says: {sign}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", nargs="?", type=Path, help="the older binary (default: built from git)")
    parser.add_argument("--release", default=LAST_RELEASE, help="the commit to build for that")
    parser.add_argument("--new", type=Path, default=ROOT / "target/release/tessera")
    parser.add_argument("--rate", type=int, default=2000, help="transfers a second")
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument("--base-port", type=int, default=7401)
    options = parser.parse_args()
    old, new = (options.old or build_old(options.release)).resolve(), options.new.resolve()

    with temporary_cluster(old, len(NAMES), options.base_port) as cluster:
        os.environ["TESSERA_ARCHIVES"] = archive = f"file://{cluster.folder}/archive"
        for name in NAMES:
            cluster.start(name, old)
        cluster.run("init")
        cluster.run(f"backup start --to {archive}")
        transfers = f"bench transfer --any-cluster --rate {options.rate} --moves-per-second 1 --json"
        cluster.run(f"{transfers} --seconds 2")

        cluster.command = new
        load, began = cluster.spawn(f"{transfers} --seconds {options.seconds}"), time.monotonic()
        pause, unheard = options.seconds / 30, 0
        time.sleep(pause)
        for done, binary in [("upgraded", new), ("rolled back", old), ("upgraded again", new)]:
            unheard += roll(cluster, binary, pause)
            print(f"{time.monotonic() - began:5.1f} s: {done}", file=sys.stderr)
        cluster.run("upgrade finalize")
        print(f"{time.monotonic() - began:5.1f} s: finalized", file=sys.stderr)
        if time.monotonic() - began > options.seconds - pause:
            sys.exit("the load has ended too early; give more --seconds")
        cluster.run("backup now --base")

        output, _ = load.communicate(timeout=options.seconds + PATIENCE_SECONDS)
        print(output, end="")
        sys.stderr.writelines(f"{line}\n" for line in failed_moves(cluster))
        cluster.run("check --dry-run")
        cluster.run("backup stop")
        print(cluster.run(f"backup verify --from {archive}"), file=sys.stderr)
        check_refusals(cluster, old)
        check_logs(cluster)
        result = json.loads(output)
        if load.returncode or result["errors"] or result["audit"] != "ok":
            sys.exit("a transfer or the audit has failed")
        if result["moves_completed"] < options.seconds / 2:
            sys.exit("too few ranges have moved")
        if result["moves_failed"] > unheard:
            sys.exit("a move has failed although its newcomer was running")
        if not result["multi_range_share"]:
            sys.exit("the accounts lie in one range, so no other's stall would show")
        if result["longest_stall_ms"] > STALL_MS_MAX:
            sys.exit(f"a range has stalled for over {STALL_MS_MAX} ms")


if __name__ == "__main__":
    main()
