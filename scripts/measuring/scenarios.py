"""Figures from the fault harness, whose scenarios print how long things took and do not judge it."""

import re
import subprocess
import sys

from . import Failure


def play(options, scenario, pattern):
    """Plays the scenario, and returns the groups of the pattern's first match in what it printed."""
    harness = options.tessera.with_name("tessera-harness")
    if not harness.exists():
        raise Failure(f"{harness} is missing; run `make build`")
    command = [harness, "scenario", scenario, f"--tessera={options.tessera}", f"--base-port={options.base_port}"]
    done = subprocess.run(command, capture_output=True, text=True)
    sys.stderr.write(done.stdout)
    found = re.search(pattern, done.stdout)
    if done.returncode or not found:
        raise Failure(f"{scenario} failed: {done.stdout[-250:]}{done.stderr[-150:]}")
    return found.groups()
