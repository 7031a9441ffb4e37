#!/usr/bin/env python3
"""`tessera status` says that a copy is paced by the copy-rate setting, while it gives way to transactions on busy cores.

The operator then raises a setting that limits nothing. One flag stands for both the limit on the rate and the budget of
CPU.

With CONTROL=1 the cores are free and the setting is 8 MiB/s, so that the sentence is true.
"""

import re
import time

from small_cluster import CONTROL, need, play
from watched_cluster import Transfers, WatchedCluster

SETTING = 8 if CONTROL else 256


def story() -> tuple[bool, str]:
    cluster = WatchedCluster(4, zones="abcd").init("--ranges", 1)
    cluster.must("settings", "--autopilot", "paused")
    cluster.place("acct/", "n1 n2 n3")
    cluster.fill(["acct/00000001~"], 800)
    cluster.must("settings", "--copy-rate", f"{SETTING}MiB")
    cluster.crowd(0 if CONTROL else 3)
    Transfers(cluster, "--accounts", 10_000, "--seconds", 100, "--rate", 2000).await_second(2)
    cluster.spawn("range", "move", 1, "--from", "n1", "--to", "n4")
    time.sleep(6)
    found = re.search(r"range 1 .* at ([\d.]+) MiB/s.*paced by ([^;\n]*)", cluster.status())
    rate, reason = need(found, "no copy is under way").groups()
    is_wrong = "copy-rate" in reason and float(rate) < SETTING / 4
    return not is_wrong, f"the only copy has {rate} of {SETTING} MiB/s, and is said to be paced by {reason}"


play(story)
