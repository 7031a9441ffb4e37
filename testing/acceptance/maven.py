"""Runs Maven and the Java client, with only what `scripts/install-test-tools` has fetched and built."""

import os
import shutil
import subprocess
from pathlib import Path

from cluster import ROOT

PROJECT = ROOT / "clients/java"
REPOSITORY = ROOT / "target/tools/maven"
LIBRARIES = PROJECT / "target/lib"


def mvn(
    *words: str | Path,
    repository: Path = REPOSITORY,
    folder: Path = PROJECT,
    env: dict[str, str] | None = None,
) -> str:
    command: list[str | Path] = [
        "mvn",
        "--batch-mode",
        "--offline",
        f"-Dmaven.repo.local={repository}",
        *words,
    ]
    ended = subprocess.run(command, cwd=folder, env=os.environ | (env or {}), capture_output=True, text=True)
    assert ended.returncode == 0, ended.stdout + ended.stderr
    return ended.stdout


def java(*classes: Path) -> list[str | Path]:
    """The start of a command. Its programs are too short-lived to repay the optimizing compiler."""
    # With performance data, two JVMs that have one process id meet on a file, and warn of that among their answers.
    frugal = "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData"
    return [shutil.which("java") or "java", *frugal, "--class-path", os.pathsep.join(map(str, classes))]
