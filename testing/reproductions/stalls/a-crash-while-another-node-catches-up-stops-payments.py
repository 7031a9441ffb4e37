#!/usr/bin/env python3
"""One of three nodes is down for a minute under load. It returns with its sound disk, and begins to replay what it has missed.
Then a second node is killed. Two replicas of every range are up and hear each other, and one of them is current. But no range
answers anything until its replay has ended, and transfers are given up.

Cause: W7. A replica that is replaying does not abstain, since it will soon be a second witness, and so the current replica's part
is not believed alone. The wait is the rest of the replay, for all keys. journal/decisions/a-second-failure.md has the ways out.

Control: with CONTROL=1 the second node is killed only once the first is ready.

It needs about four cores and 3 GB under $TMPDIR. RATE and AWAY change the load and the absence. It exits with 1 if some range
answers nothing for 5 s, with 0 if none does, and with 2 if it could not be staged.
"""

import json
import os
import subprocess
import time

from fleet import CONTROL, command, found, must, not_staged, spawned, until, verdict

RATE, AWAY, AFTER = int(os.environ.get("RATE", 15000)), int(os.environ.get("AWAY", 60)), 40
BENCH = ["bench", "transfer", "--any-cluster", "--accounts", 200000, "--row-bytes", 10]
# A small node's backlog would not last, and it would take a copy.
os.environ["LARGE"] = "1"


def has_replayed(node) -> bool:
    lines = node.page("/metrics")[1].splitlines()
    return any("block_replayed" in line and not line.endswith(" 0") for line in lines)


flags = ["--lanes", "1", "--block-cache", "256MiB", "--write-buffer", "64MiB"]
first, second, _ = found("abc", "--ranges", 24, flags=flags)
must(*BENCH, "--seconds", 1, "--rate", 100)
words = command(*BENCH, "--json", "--rate", RATE, "--seconds", 3 + AWAY + AFTER)
spawned.append(load := subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
time.sleep(3)
first.kill()
time.sleep(AWAY)
first.start()
if not until(lambda: has_replayed(first), 15, 0.1):
    not_staged("the node replays nothing")
time.sleep(1)
if not (first.await_ready(AFTER - 10) if CONTROL else not first.is_ready()):
    not_staged("the replay ended too soon, or too late")
second.kill()
result = json.loads(load.communicate()[0] or "{}")
if "longest_stall_ms" not in result:
    not_staged("the load has failed")
stall = result["longest_stall_ms"] / 1000
verdict(
    stall >= 5,
    f"the longest stall was {stall:.1f} s, {result['errors']} transfers were given up, and the audit is {result['audit']}",
)
