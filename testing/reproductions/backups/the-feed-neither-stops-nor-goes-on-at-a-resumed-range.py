#!/usr/bin/env python3
"""A backup runs. While n3 is down, n1's disk is set back, and the operator trusts it while n2 is paused. When n2 wakes,
the range halts, and the operator runs `tessera range resume`. docs/backup.md says that the feed stops there, and that
the `--acknowledge` which the error names lets it go on.

There is no such error. The feed waits for ever, as if slices were late, and no `--acknowledge` gets it past.

What must happen: the feed stops with an error where the archive may lack writes, and `--acknowledge` lets it go on
past a resumed range (promise 117).

Cause: readers find a resumption by the mark in the slices (`GapKind::Resumed`, crates/archive/src/read/feed.rs). But
nodes always write `NEVER_RESUMED` there (crates/node/src/shipping/slices.rs), and leave a plain gap instead
(`Coverage::add`, crates/changelog/src/coverage.rs). So no real archive can reach that error, or the flag.

CONTROL=1 leaves n1's disk as it is, so that nothing halts.
"""

import re
import shutil
import signal
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, run

URL = f"file://{FOLDER}/archive"
fleet = Fleet(3, flags=["--small"])
must(fleet.run("init", "--ranges", 1))
must(fleet.run("backup", "start", "--to", URL))
must(fleet.run("put", "alice", "100"))
fleet.stop("n3")
fleet.processes["n1"].send_signal(signal.SIGSTOP), time.sleep(0.3)
shutil.copytree(f"{FOLDER}/n1", f"{FOLDER}/snapshot")
fleet.processes["n1"].send_signal(signal.SIGCONT)
time.sleep(3)  # The disk will lose only fences. After a lost write, slices would disagree.
fleet.stop("n1")
if not CONTROL:
    shutil.rmtree(f"{FOLDER}/n1"), shutil.move(f"{FOLDER}/snapshot", f"{FOLDER}/n1")
fleet.processes["n2"].send_signal(signal.SIGSTOP)
fleet.start("n1"), fleet.start("n3"), time.sleep(3)
fleet.addr = "127.0.0.1:7421"
if not CONTROL:
    label = re.search(r"`tessera node trust n1 (--life \d+)`", fleet.run("status").stdout)
    must(fleet.run("node", "trust", "n1", *(label[1].split() if label else [])))
for _ in range(6):
    fleet.run("put", "bob", "1", timeout=2), time.sleep(0.5)
fleet.processes["n2"].send_signal(signal.SIGCONT), time.sleep(4)
if not CONTROL:
    if "halted" not in fleet.run("status").stdout:
        end(2, "the range did not halt")
    fleet.run("range", "resume", 2)
    print(must(fleet.run("range", "resume", 1)).strip())
must(fleet.run("put", "carol", "1"))
at = fleet.now()

feed = run("feed", "--from", URL, "--until", at, timeout=15)
print(f"the feed ended with {feed.returncode}: {feed.stderr.strip()}")
if CONTROL:
    end(feed.returncode != 0, "the feed of a range that did not halt")
if "disagree" in feed.stderr:
    end(2, "slices disagree")
named = re.search(r"--acknowledge (\d+)", feed.stderr)
again = run("feed", "--from", URL, "--until", at, "--acknowledge", named[1] if named else at, timeout=15)
print(f"with --acknowledge it ended with {again.returncode}: {again.stderr.strip()}")
if not named or again.returncode != 0:
    end(1, "the feed names no mark, or does not go on with it")
end(0, "the feed stopped, and went on once the mark was acknowledged")
