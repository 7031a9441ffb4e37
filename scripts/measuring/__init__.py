"""What scripts/benchmark is made of: a cluster to mistreat, a load to run on it, the rows, and plots."""

import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


class Failure(Exception):
    """A row could not be measured."""


def wait_until(condition, seconds, what):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise Failure(f"gave up after {seconds} s of waiting until {what}")
        time.sleep(0.05)
