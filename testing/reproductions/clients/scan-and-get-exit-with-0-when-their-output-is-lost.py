#!/usr/bin/env python3
"""An operator saves rows with `tessera scan > FILE` and `tessera get > FILE`, and the disk is too small for them.

What must happen: exit codes tell the truth, and 0 is "done" (docs/promises.md, 14; docs/troubleshooting.md, Exit codes).

What happens: both exit with 0 and print no warning. The list ends early, and the value's file is empty.

Cause: `Common::print` in crates/tessera/src/common.rs drops every error of a write, where it means to drop only that of
a closed pipe. The other commands print through it too.

CONTROL=1 has a disk with room.
"""

import subprocess

from scene import CONTROL, FOLDER, Cluster, end
from tessera import Client, Transaction

cluster, disk = Cluster(), FOLDER / "disk"
with Client(cluster.addresses) as client:
    for start in range(0, 5000, 500):
        rows = Transaction()
        for number in range(start, start + 500):
            rows = rows.put(f"acct/{number:08}", "123456789")
        client.transact(rows)
disk.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m" if CONTROL else "size=64k", "none", disk], check=True)

lies = []
for words, wanted in ("scan --prefix acct/ --limit 10000", 5000), ("get acct/00000001", 1):
    with open(disk / words.split()[0], "w+") as file:
        ended = cluster.run(*words.split(), stdout=file)
        file.seek(0)
        saved = file.read().count("123456789\n")
    print(
        story := f"`tessera {words}` saved {saved} of {wanted} rows and exited with {ended.returncode}",
        ended.stderr,
    )
    lies += [story] * (ended.returncode == 0 and saved < wanted)
subprocess.run(["umount", disk])
end(1, "; ".join(lies)) if lies else end(0, "the exit codes were true")
