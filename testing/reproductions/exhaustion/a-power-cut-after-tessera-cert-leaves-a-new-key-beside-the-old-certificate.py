#!/usr/bin/env python3
"""A node's certificate is renewed with `tessera cert node`, which exits with 0. A second later that machine loses power.

What must happen: exit code 0 means done (docs/promises.md, 14), and a power cut costs only time. So the folder has a key and
a certificate that fit, and a node starts with them.

What happens: the folder has the new key and the old certificate, and the old key is gone. A node cannot start with it.
Likewise a cut after `tessera cert ca` leaves the authority's certificate without its key.

The cause: `write` (crates/access/src/authority.rs) does not sync the folder after its rename. Each file's sync happens to make
the renames before it durable, and nothing does so for the last.

A fix: sync the folder. CONTROL=1 syncs the file system before the cut.
"""

import os
import time

from power_cuts import CONTROL, FOLDER, Disk, end, must, run, shell

disk = Disk("disk", 400)
os.chdir(disk.place)
(
    must(run("cert", "ca")),
    must(run("cert", "node", "n1", "--host", "127.0.0.1")),
    shell("sync", "-f", disk.place),
)
must(run("cert", "node", "n1", "--host", "127.0.0.1"))
os.chdir(FOLDER), time.sleep(1)
CONTROL and shell("sync", "-f", disk.place)
disk.cut(), disk.unmount(), disk.mount()
started = run(
    "serve",
    "--small",
    "--name",
    "n1",
    "--data-dir",
    f"{FOLDER}/n1",
    "--certs",
    f"{disk.place}/certs/n1",
    timeout=5,
)
end(
    *(
        (0, "the node starts")
        if started.returncode is None
        else (1, f"the node ends with {started.returncode}: {started.stderr.strip()[-300:]}")
    )
)
