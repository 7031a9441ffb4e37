#!/usr/bin/env python3
"""A backup runs, and its archive is emptied: the volume was replaced, or somebody wanted a fresh start. The operator runs
`backup start` again on the same URL, which the nodes allow for, and this time gives another `--tick`. The command succeeds,
`backup now` goes on naming times, and `status` says that the archive is under a second behind.

None of those times can be restored. `export` and `init --restore` exit with 0, and give the rows of the new base without any
later write. `verify` calls the slices damaged. That lasts until every node has been restarted.

STORY=retuned changes the tick first, on the sound archive, and begins the emptied one with no flag at all.

What must happen: `backup now` prints a time whose cut has all that was answered (docs/promises.md, promise 13; docs/backup.md,
Start a backup). A `backup start` that refuses would also be right.

Cause: the new label gets a period of 300 of the new ticks (`ArchiveAccess::options`, crates/node/src/shipping/access.rs). The URL
is the same, so the epoch `since` is, and each node keeps the `Archive` that it opened first (`Link::archive`, a `OnceLock` in
crates/node/src/shipping.rs) with the old period. It files its slices under periods in which no reader looks for them.
`Archiver::probe` only makes it forget its bases. A fix: have a probe that finds another label make the node open the archive
anew, or give the new label the period of the one that is open.

CONTROL=1 keeps the tick.
"""

import os
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, run

ARCHIVE, TICK = f"{FOLDER}/archive", [] if CONTROL else ["--tick", "330ms"]
URL, is_retuned = f"file://{ARCHIVE}", os.environ.get("STORY") == "retuned"
fleet = Fleet(3, flags=["--small"])
must(fleet.run("init", "--ranges", 2))
must(fleet.run("put", "first", "1"))
must(fleet.run("backup", "start", "--to", URL))
if is_retuned:
    must(fleet.run("backup", "start", "--to", URL, *TICK))

os.rename(ARCHIVE, f"{FOLDER}/lost")
os.mkdir(ARCHIVE)
time.sleep(3)
again = fleet.run("backup", "start", "--to", URL, *([] if is_retuned else TICK))
print("backup start:", again.returncode, again.stdout.strip())
if again.returncode == 4:
    end(0, "the command refuses")
must(again)
keys = [f"payment{number}" for number in range(10)]
for key in keys:
    must(fleet.run("put", key, "paid"))
    time.sleep(0.5)
at = fleet.now()
print("backup now:", at)
print("status:", next(line for line in must(fleet.run("status")).splitlines() if URL in line))
exported = run("export", "--from", URL, "--at", at)
print("export at that time:", exported.returncode, exported.stderr.strip().splitlines()[-1])

for name in list(fleet.processes):
    fleet.stop(name)
heir = Fleet(3, prefix="r", port=7500, flags=["--small"])
restored = heir.run("init", "--restore", URL)
found = sum(heir.run("get", key).returncode == 0 for key in keys) if restored.returncode == 0 else 0
print(f"init --restore: {restored.returncode}, with {found} of {len(keys)} payments")
if exported.returncode != 0 or found < len(keys):
    end(1, f"`backup now` named a time after {len(keys)} payments, and a restore has {found} of them")
end(0, "the restore has every payment")
