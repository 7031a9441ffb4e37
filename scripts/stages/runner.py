"""Runs commands side by side, each on cores of its own and, given the privilege, with a network and a disk of its own."""

import os
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from isolation import state_of_the_machine

# In place of a number of cores, for a stage whose result does not depend on time. It takes whatever the others leave idle.
SPARE = 0


@dataclass(frozen=True)
class Stage:
    name: str
    cores: int
    """On a machine with no more than these, the stage has them all, and so runs alone."""
    command: str


@dataclass(frozen=True)
class Run:
    stage: Stage
    cores: list[int]
    process: subprocess.Popen[bytes]
    log: Path
    began: float


def start(stage: Stage, cores: list[int], isolation: list[str], logs: Path) -> Run:
    log = logs / f"{stage.name}.log"
    pinned = ["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else ["chrt", "--idle", "0"]
    with log.open("w") as file:
        process = subprocess.Popen(
            [*pinned, *isolation, "bash", "-euo", "pipefail", "-c", stage.command],
            stdin=subprocess.DEVNULL,
            stdout=file,
            stderr=file,
            process_group=0,
        )
    return Run(stage, cores, process, log, time.monotonic())


def run_all(stages: list[Stage], isolation: list[str], logs: Path) -> bool:
    """Starts the stages in order as cores come free, prints each one's output at its end, and says if all passed."""
    logs.mkdir(parents=True, exist_ok=True)
    free = sorted(os.sched_getaffinity(0))
    machine = len(free)
    waiting = list(stages)
    running: list[Run] = []
    summary: list[str] = []
    passed = True
    try:
        while waiting or running:
            for stage in list(waiting):
                # Stages that share a network would meet on their ports, so they then take turns.
                wanted = min(stage.cores, machine) if isolation else machine
                if wanted <= len(free):
                    waiting.remove(stage)
                    running.append(start(stage, free[:wanted], isolation, logs))
                    del free[:wanted]
            time.sleep(0.1)
            for run in [run for run in running if run.process.poll() is not None]:
                running.remove(run)
                free = sorted(free + run.cores)
                passed &= run.process.returncode == 0
                verdict = "FAILED" if run.process.returncode else "ok"
                summary.append(f"{verdict:6} {time.monotonic() - run.began:5.0f} s  {run.stage.name}")
                print(f"=== {summary[-1]}\n{run.log.read_text(errors='replace')}", flush=True)
                if run.process.returncode:
                    print(state_of_the_machine(), flush=True)
    finally:
        for run in running:
            os.killpg(run.process.pid, signal.SIGTERM)
    print(*sorted(summary, reverse=True), f"The output of each stage is in {logs}.", sep="\n")
    return passed
