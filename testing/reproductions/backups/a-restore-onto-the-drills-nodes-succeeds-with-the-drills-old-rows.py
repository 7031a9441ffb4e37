#!/usr/bin/env python3
"""The operator runs the drill of docs/backup.md on spare nodes. It has no step that empties them afterwards. Alice
then spends her money, the archive has that, and the cluster is lost. The operator restores onto the spare nodes with
`tessera init --restore URL`, which means the newest time, and forgets to empty their folders first.

The command loads nothing, prints "founded cluster", and exits with 0. Alice has her money back. A note on stderr says
that the cluster "was restored earlier", but neither names a time. With `--at`, the same mistake is refused.

What must happen: a restored cluster has exactly the rows of the cut (promise 78), and exit code 0 means done (36). So
the command must refuse, or the cluster must have the newest rows.

Cause: `Restore::founded_earlier` (crates/tessera/src/restore.rs) takes any cluster that began with any cut of this
archive for an interrupted run of itself, if no time was given. A fix: refuse, and name the earlier cut's `--at`.

CONTROL=1 empties the folders.
"""

import shutil

from backed_up import CONTROL, FOLDER, Fleet, end, must

URL = f"file://{FOLDER}/archive"
real, spare = Fleet(3, flags=["--small"]), Fleet(3, "m", 8400, ["--small"])
must(real.run("init"))
must(real.run("backup", "start", "--to", URL))
must(real.run("put", "alice", "100"))
must(spare.run("init", "--restore", URL, "--at", real.now()))
must(real.run("put", "alice", "0"))
real.now()
[real.stop(name) for name in real.ports]
if CONTROL:
    [(spare.stop(name), shutil.rmtree(f"{FOLDER}/{name}")) for name in spare.ports]
    [spare.start(name) for name in spare.ports]
done = spare.run("init", "--restore", URL)
print(f"the restore ended with {done.returncode}: {done.stderr}{done.stdout}", end="")
if done.returncode != 0 and not CONTROL:
    end(0, "the restore was refused")
if (balance := must(spare.run("get", "alice")).strip()) != "0":
    end(1, f"the restore succeeded, and Alice has {balance} where the archive has 0")
end(0, "the restored cluster has the newest rows")
