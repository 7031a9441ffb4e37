#!/usr/bin/env python3
"""Has nodes change between the older release and this one while they are paused, killed and lose power, with a backup running.

Each round pauses three of seven nodes, which stops some ranges. It kills one, splits its ranges without it, and starts it with either release.
One node's clock is two days ahead. The last quarter is finalized. All the while `tessera-harness logs` compares every slice that
any node's change log vouches for. A failed audit, logs that disagree or an archive that does not verify fail the run.
It needs root, for the disks.
"""

import argparse
import fcntl
import json
import os
import random
import signal
import struct
import subprocess
import sys
import time
from collections import Counter
from contextlib import ExitStack, suppress
from itertools import pairwise
from pathlib import Path

from roll import LAST_RELEASE, ROOT, build_old, check_logs

from nodes import PATIENCE_SECONDS, Cluster, temporary_cluster, wait_until

NAMES = [f"n{number}" for number in range(1, 8)]
EXT4_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2
EDGES = ["acct/30000000", "acct/60000000"]
MIDDLES = ["acct/15000000", "acct/45000000", "acct/80000000"]


class Disk:
    """A file system that can lose what it has not synced."""

    def __init__(self, folder: Path) -> None:
        self.folder, self._image = folder, folder.with_suffix(".img")
        folder.mkdir()
        subprocess.run(["mkfs.ext4", "-qF", self._image, "3G"], check=True, stdout=subprocess.DEVNULL)
        self.mount()

    def mount(self) -> None:
        subprocess.run(["mount", "-o", "loop,discard,noinit_itable", self._image, self.folder], check=True)

    def unmount(self) -> None:
        command = ["umount", str(self.folder)]
        wait_until("a disk is free", lambda: subprocess.run(command, capture_output=True).returncode == 0)

    def cut_power(self) -> None:
        descriptor = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
        os.close(descriptor)


def put_clock_ahead(cluster: Cluster, name: str) -> None:
    shim, dials = cluster.folder / "faults.so", cluster.folder / "dials"
    subprocess.run(["cc", "-shared", "-fPIC", ROOT / "testing/harness/shim/faults.c", "-o", shim], check=True)
    dials.write_bytes(struct.pack("qq", 0, 2 * 86400).ljust(4096, b"\0"))
    more = {"LD_PRELOAD": str(shim), "HARNESS_DIALS": str(dials), "TESSERA_ANCHORS": "/dev/shm"}
    cluster.environments[name] = {**os.environ, **more}


class Storm:
    def __init__(self, cluster: Cluster, disks: dict[str, Disk], builds: list[Path], seed: int) -> None:
        self.cluster, self.disks, self.builds = cluster, disks, builds
        self.dice = random.Random(seed)
        self.counts: Counter[str] = Counter()

    def wait(self, shortest: float, longest: float) -> None:
        time.sleep(self.dice.uniform(shortest, longest))

    def start(self, name: str) -> None:
        self.cluster.start(name, self.dice.choice(self.builds))

    def cut_power(self, names: list[str]) -> None:
        for name in names:
            self.cluster.send(name, signal.SIGSTOP)
        for name in names:
            self.disks[name].cut_power()
            self.cluster.crash(name)
            self.disks[name].unmount()
            self.disks[name].mount()
        self.counts["power cuts"] += len(names)

    def change_ranges(self, kind: str, targets: list[str]) -> None:
        """A change that has not ended by then goes on by itself."""
        deadline = time.monotonic() + 4
        for command in [self.cluster.spawn(f"range {kind} {target}") for target in targets]:
            with suppress(subprocess.TimeoutExpired):
                self.counts[f"{kind}s"] += command.wait(max(0, deadline - time.monotonic())) == 0

    def merge_halves(self) -> None:
        pairs = pairwise(self.cluster.status()["ranges"])
        self.change_ranges("merge", [str(left["id"]) for left, right in pairs if right["start"] in MIDDLES])

    def play_round(self) -> None:
        victim, *others = paused = self.dice.sample(NAMES, 3)
        for name in paused:
            self.cluster.send(name, signal.SIGSTOP)
            self.wait(0, 0.05)
        self.wait(0.3, 1.6)
        for name in paused:
            self.cluster.send(name, signal.SIGCONT)
        self.wait(0, self.dice.choice([0.1, 0.7]))
        if self.dice.random() < 0.2:
            self.cut_power([victim])
        else:
            self.cluster.crash(victim)
        self.change_ranges("split", MIDDLES)
        self.start(victim)
        self.cluster.await_ready(victim)
        self.merge_halves()
        self.wait(0.5, 1.5)
        if self.dice.random() < 0.08:
            self.cut_power(NAMES)
            for name in NAMES:
                self.start(name)
            wait_until("a write commits", lambda: self.cluster.spawn("put back 1").wait() == 0)
            others = NAMES
        for name in others:
            self.cluster.await_ready(name)
        self.counts["rounds"] += 1


def run(cluster: Cluster, disks: dict[str, Disk], old: Path, new: Path, options: argparse.Namespace) -> None:
    os.environ["TESSERA_ARCHIVES"] = archive = f"file://{cluster.folder}/archive"
    put_clock_ahead(cluster, NAMES[-1])
    for name in NAMES:
        cluster.start(name, old)
    cluster.run("init --replicas 5", *(f"--split-at={key}" for key in EDGES))
    cluster.run(f"backup start --to {archive} --tick 250ms")
    transfers = f"bench transfer --any-cluster --accounts 200 --cross-range 0.7 --rate {options.rate} --json"
    cluster.run(f"{transfers} --seconds 1")
    cluster.command = new
    load = cluster.spawn(f"{transfers} --seconds {options.seconds} --timeout {PATIENCE_SECONDS}")
    logs = subprocess.Popen([options.harness, "logs", *NAMES, "--dir", "."], cwd=cluster.folder)
    storm, began = Storm(cluster, disks, [old, new], options.seed), time.monotonic()
    try:
        while logs.poll() is None and time.monotonic() - began < options.seconds:
            storm.play_round()
            if old in storm.builds and time.monotonic() - began > options.seconds * (1 - options.finalized):
                storm.builds.remove(old)
                for name in NAMES:
                    cluster.stop(name)
                    storm.start(name)
                    cluster.await_ready(name)
                cluster.run("upgrade finalize")
    finally:
        print(dict(storm.counts), file=sys.stderr)
        logs.send_signal(signal.SIGINT)
    if logs.wait():
        sys.exit("the change logs disagree")
    output, _ = load.communicate(timeout=3 * PATIENCE_SECONDS)
    print(output, end="")
    if json.loads(output)["audit"] != "ok":
        sys.exit("the audit has failed")
    cluster.run("check --dry-run")
    cluster.run("backup stop")
    print(cluster.run(f"backup verify --from {archive}"), file=sys.stderr)
    check_logs(cluster, NAMES)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", nargs="?", type=Path, help="the older binary (default: built from git)")
    parser.add_argument("--new", type=Path, default=ROOT / "target/release/tessera")
    parser.add_argument("--harness", type=Path, default=ROOT / "target/release/tessera-harness")
    parser.add_argument("--rate", type=int, default=200, help="transfers a second")
    parser.add_argument("--seconds", type=int, default=240)
    parser.add_argument("--finalized", type=float, default=0.25, help="the share of that time")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    parser.add_argument("--base-port", type=int, default=7401)
    options = parser.parse_args()
    old, options.harness = (options.old or build_old(LAST_RELEASE)).resolve(), options.harness.resolve()
    print(f"seed {options.seed}", file=sys.stderr)
    with temporary_cluster(old, len(NAMES), options.base_port) as cluster, ExitStack() as mounts:
        disks = {name: Disk(cluster.folder / name) for name in NAMES}
        for disk in disks.values():
            mounts.callback(disk.unmount)
        mounts.callback(cluster.kill)
        run(cluster, disks, old, options.new.resolve(), options)


if __name__ == "__main__":
    main()
