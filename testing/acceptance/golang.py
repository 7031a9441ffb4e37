"""Runs Go's tools on the Go client, with only the modules that `scripts/install-test-tools` has fetched."""

import functools
import os
import subprocess
from pathlib import Path

from cluster import ROOT

MODULE = ROOT / "clients/go"
PROGRAMS = ROOT / "target/go"


def go(*words: str | Path, folder: Path = MODULE, env: dict[str, str] | None = None) -> str:
    # With -trimpath, what was compiled once serves a copy of the modules too.
    own = {"GOFLAGS": "-trimpath -buildvcs=false -modcacherw", "GOPROXY": "off"}
    command = ["go", "-C", folder, *words]
    ended = subprocess.run(
        list(map(str, command)), env=os.environ | own | (env or {}), capture_output=True, text=True
    )
    assert ended.returncode == 0, ended.stdout + ended.stderr
    return ended.stdout


@functools.cache
def built(package: str) -> Path:
    program = PROGRAMS / Path(package).name
    go("build", "-o", program, package)
    return program
