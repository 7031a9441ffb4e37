#!/usr/bin/env python3
"""A range of 200 MB takes 2,000 transfers a second. n3 has been away and needs a copy, over a link of 100 Mbit/s. n1 dies
just before n3 returns. No copy ever breaks off.

What must happen: the transfers go on, since the range has a majority (docs/promises.md, 7), and the link can carry the
copy in half a minute.

What happens: the copy slows down as it goes, and takes nearly twice as long. For its last part, no transfer commits.

The cause: such a copy has bookmarks from its start (`begin_copy` in crates/protocol/src/replica/catch_up/incoming.rs). Each
chunk brings a list of all attempts that the source remembers, and those grow for as long as the copy lasts.

CONTROL=1 leaves n1 running.
"""

import os
import re
import subprocess

from machines import CONTROL, Cluster, end, new_id, put, say, time

SECONDS, RATE = 120, 2000

with Cluster("abc", flags=["--small"]) as cluster:
    cluster.found("--ranges", 1)
    dead, source, receiver = cluster.nodes
    cluster.command("settings", "--autopilot", "paused")
    receiver.stop()
    for batch in range(200):
        rows = (put(f"row/{batch}/{row}".encode(), os.urandom(10_000)) for row in range(100))
        source.run(*rows, id=new_id(b"row"))
    load = ["bench", "transfer", "--any-cluster", "--accounts", 20_000, "--rate", RATE, "--seconds", 200]
    bench = subprocess.Popen(
        cluster.words(*load, via=[source]), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    try:
        time.sleep(5)
        receiver.narrow(inward=100)
        if not CONTROL:
            dead.stop()
        time.sleep(1)
        receiver.start()
        began, most = time.monotonic(), 0
        while (spent := time.monotonic() - began) < SECONDS:
            copied = receiver.metrics().get("copy_bytes", 0)
            most, installed = max(most, copied), receiver.count("copy_installed")
            say(f"{copied / 1e6:.0f} MB; {installed} installed, {receiver.count('copy_abandoned')} abandoned")
            if most < 1e8:
                before = installed
            elif installed > before:
                break
            if bench.poll() is not None:
                end(2, "the load has ended")
            time.sleep(4)
    finally:
        bench.kill()
    if not most:
        end(2, "n3 took no copy")
    # The first ten seconds include the time without a majority.
    stopped = re.findall(r"(\d+) commits/s", bench.stdout.read())[10:].count("0")
    end(int(stopped >= 5), f"the copy took {spent:.0f} s, and no transfer committed in {stopped} of them")
