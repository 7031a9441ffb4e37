#!/usr/bin/env python3
"""In a cluster of three, n3 stops cleanly, and its volume gets a snapshot. It runs again while n1 is down, and stops. Its volume is
set back to the snapshot, and it reboots while n2 is down: it meets n1, waits as it should, and casts no vote. The operator
undoes that, by setting the volume forward to its latest state. With all three nodes on their latest disks, the system range halts:
"A node voted from an old disk". None did. The map cannot change, so n3 cannot be refilled until an operator resumes that range.

What must happen: once the faults end everything goes on by itself (docs/promises.md, promise 7). A range halts if an old disk has
voted, which takes an operator's trust, `strict-restarts` off, or restored memory (docs/troubleshooting.md, A range has halted).
docs/known-issues.md concedes only that the sound disk is set aside.

Cause: `is_exposed_by` (crates/protocol/src/member/trust/incarnations.rs) sees that the other start lost its token, and so the data
ranges are spared. But `halt_those_spoilt_since` (replica/set/restart.rs) spares only a range that `goes_by_tokens`, which the system
range does not. It matters with three or four nodes, where that range has three replicas. A fix: let the witness say whether the
start that it saw was unproven and never trusted, and spare every range if so.

CONTROL=1 leaves out the start on the snapshot.
"""

import os
import shutil
import subprocess as sp
import tempfile
import time

from fleet import CONTROL, DIR, found, is_whole, must, not_staged, say, tessera, until, verdict


def take(node):
    """A link keeps each file's inode, as a snapshot of the volume does."""
    links, files = tempfile.mkdtemp(dir=DIR), []
    for folder, _, names in os.walk(node.folder):
        files.append((folder, None))
        for name in names:
            os.link(f"{folder}/{name}", link := f"{links}/{len(files)}")
            sp.run(["cp", "--sparse=always", link, link + ".bytes"], check=True)
            files.append((f"{folder}/{name}", link))
    return files


def reboot_on(node, snapshot):
    node.wipe(), node.lose_anchor()
    for path, link in snapshot:
        (shutil.copyfile(link + ".bytes", link), os.link(link, path)) if link else os.makedirs(path)
    node.start()


n1, n2, n3 = found("abc", "--ranges", 2)
must("put", "acct/1", "first")
n3.stop()
old = take(n3)
n1.kill(), n3.start()
if not until(lambda: tessera("put", "acct/1", "second")[0] == 0, 30):
    not_staged("n2 and n3 do not serve")
n3.stop()
latest = take(n3)
n2.kill(), n1.start()
if not CONTROL:
    reboot_on(n3, old), time.sleep(4)
    if tessera("get", "acct/1", seconds=3)[0] == 0:
        not_staged("the old disk has voted")
    n3.stop()
n2.start(), reboot_on(n3, latest), time.sleep(5)
until(is_whole, 40)
print(seen := must("status", via=[n1, n2]))
change = tessera("range", "split", "m", via=[n1, n2], seconds=30)[0]
say("a read gives", must("get", "acct/1", via=[n1, n2]), "and a change of the map ends with", change)
if "halted ranges" not in seen and change != 0:
    not_staged("nothing has halted, but the map does not change")
verdict(
    "halted ranges" in seen,
    "with all nodes on their latest disks, "
    + ("a range waits for an operator" if "halted ranges" in seen else "nothing has halted"),
)
