#!/usr/bin/env python3
"""Three nodes back up to a shared folder. It is unmounted on n3, which goes on serving. The others ship for it, the
archive is under a second behind, and `backup now` returns at once. The operator then runs `backup now --base`, as
docs/backup.md says to do before pruning, and after damage or a repair. It never ends, and the ranges that it has
given to n3 get no base, although two replicas of each could write one at once. With n3 stopped, it would end.

What must happen: the command ends, since a majority of every range works and reaches the archive (promises 69, 73).

Cause: `order_base` (crates/tessera/src/backup/restorable.rs) counts a holder as fit if `span.resolved > 0`, and keeps
to the one that it has asked. It never looks at that node's `archive.failure`, which the same report has. It even
prefers such a node, because that one did not write the last base.

CONTROL=1 leaves the folder mounted.
"""

import os
import subprocess
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must

SHARE, MOUNT = f"{FOLDER}/share", f"{FOLDER}/mnt"
os.mkdir(SHARE), os.mkdir(MOUNT)
fleet = Fleet(3, flags=["--small"], wrap=lambda name: ["unshare", "--mount"])
must(fleet.run("init", "--ranges", 24))


def on(name, *command):
    if subprocess.run(
        ["nsenter", "--mount", "--target", str(fleet.processes[name].pid), *command]
    ).returncode:
        end(2, f"{command} failed")


for name in fleet.ports:
    on(name, "mount", "--bind", SHARE, MOUNT)
must(fleet.run("backup", "start", "--to", f"file://{MOUNT}/archive"))
must(fleet.run("put", "alice", "100"))
if not CONTROL:
    on("n3", "umount", "--lazy", MOUNT)
time.sleep(5)
print("`backup now` printed", fleet.now(timeout=20))
done = fleet.run("backup", "now", "--base", timeout=60)
if done.returncode != 0:
    print(*done.stderr.splitlines()[-2:], sep="\n")
    end(1, "after a minute, `backup now --base` has not written the base of one row")
end(0, "the new base was written")
