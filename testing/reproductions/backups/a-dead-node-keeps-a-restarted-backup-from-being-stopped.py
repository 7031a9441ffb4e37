#!/usr/bin/env python3
"""One of three nodes dies. The operator stops the backup, as for work on the bucket, and later starts it again with the same URL
and `--without n3`. The two others ship every write, and `backup now` succeeds. Then the cluster is to be moved, whose first step
is `tessera backup stop`.

What must happen: it "ends the backup once all serving nodes have shipped their writes, and the archive lacks none that a silent
node may have" (docs/backup.md). The first stop has shown that n3 has none, and n3 has not run since.

What happens: it refuses every time with "the archive still lacks some writes; try again once `tessera backup now` has
succeeded". Only `--force` is left, which does not close the archive.

The cause: `Archive::lacks_of` (crates/archive/src/owed.rs) counts every gap since the node's last note, and so also the time in
which the backup was off, which no log has. `wait_until_shipped` (crates/tessera/src/backup/restorable.rs) waits for that.

CONTROL=1 does not stop and start the backup in between.
"""

import time

from backed_up import CONTROL, FOLDER, Fleet, end, must

URL = f"file://{FOLDER}/archive"
fleet = Fleet(3, flags=["--small"])
must(fleet.run("init", "--ranges", 2))
must(fleet.run("backup", "start", "--to", URL))
must(fleet.run("put", "acct/alice", 1))
fleet.now()
fleet.stop("n3")
if not CONTROL:
    must(fleet.run("backup", "stop"))
    time.sleep(3)
    must(fleet.run("backup", "start", "--to", URL, "--without", "n3"))
must(fleet.run("put", "acct/alice", 2))
fleet.now()
stopped = fleet.run("backup", "stop")
print(stopped.stderr + stopped.stdout, end="")
end(int(stopped.returncode != 0), f"`backup stop` ends with {stopped.returncode}, just after `backup now`")
