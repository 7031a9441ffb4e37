#!/usr/bin/env python3
"""A backup is stopped, and at once started again to the same URL with a longer tick. Later the archive is away, payments are
confirmed, and the cluster is lost. The operator restores without `--at`.

What must happen: "the command says whether the archive was closed" (docs/backup.md, Restore). This one was not, so it must say
"it lacks whatever was confirmed after" its end, which tells the operator to make up for lost transactions.

What happens, if the restart has left no gap: it says "the archive was closed by `tessera backup stop`", and the payments are missing.

The cause: `find_end` in crates/archive/src/read/end.rs calls the archive closed if the newest window contains the last note `Closed`,
however far the window goes on, and `backup start` does not take that note back.

Whether there is a gap depends on the moment, so it tries several times. CONTROL=1 changes the tick without a stop.
"""

import os

from backed_up import CONTROL, FOLDER, Fleet, end, must, run

fleet = Fleet(3, flags=["--small"])
must(fleet.run("init", "--ranges", 2))
for number in range(12):
    url = f"file://{FOLDER}/archive{number}"
    must(fleet.run("backup", "start", "--to", url, "--tick", "1s"))
    must(fleet.run("put", "acct/alice", 1))
    if not CONTROL:
        must(fleet.run("backup", "stop"))
    must(fleet.run("backup", "start", "--to", url, "--tick", "4s"))
    if run("backup", "verify", "--from", url).returncode == 0:
        break
else:
    end(2, "each restart left a gap")

must(fleet.run("put", "acct/alice", 2))
fleet.now()
os.rename(f"{FOLDER}/archive{number}", f"{FOLDER}/away")
must(fleet.run("put", "acct/alice", 3))
for name in fleet.ports:
    fleet.stop(name)
os.rename(f"{FOLDER}/away", f"{FOLDER}/archive{number}")

spares = Fleet(3, "m", 8400, ["--small"])
must(restored := spares.run("init", "--restore", url))
said, value = restored.stderr.splitlines()[0], must(spares.run("get", "acct/alice")).strip()
end(
    int("was closed" in said),
    f"try {number + 1}: 3 was confirmed, and {value} is restored, with the words: {said}",
)
