#!/usr/bin/env python3
"""An export writes into a pipe, as in `tessera export | ssh other tessera import -`, and its reader is the slower of the two.
The export is killed, as by `timeout`, the kernel's killer or a shutdown.

What must happen: "What a failed export leaves is empty or ends within a line, so `import` refuses it" (docs/backup.md).

What happens: the import succeeds with a fraction of the rows. With lines of 127 bytes, that is so for one killed export in 64, so
the script kills one after another, each a page later.

Cause: crates/tessera/src/export.rs sees to it that no buffer ends with a line. But the buffer has 256 KiB and a pipe 64 KiB, so an
export that waits for its reader has written some whole pages of a buffer, which may end anywhere. `end_within_a_line` mends only
a file, and only after an error. The lines have no last one that says that they are complete.

CONTROL=1 does not kill the export.
"""

import json
import subprocess
import time

from scene import CONTROL, FOLDER, Cluster, end, spawn
from tessera import Client, Transaction

ROWS = 10_000
cluster = Cluster()
client = Client(cluster.addresses)
for first in range(0, ROWS, 500):
    accounts = Transaction()
    for number in range(first, first + 500):
        accounts = accounts.put(f"acct/{number:010}/balance", "1000000")
    client.transact(accounts)
cluster.archive()
at = cluster.now()
for pages in range(1, 200):
    command = ["tessera", "export", "--from", cluster.url, "--at", at]
    export = spawn(*command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
    passed = b"".join(export.stdout.read(4096) for _ in range(pages))
    time.sleep(0.05)
    if not CONTROL:
        export.terminate()
        export.wait()
    passed += export.communicate()[0]
    ended = cluster.run("import", "-", "--to", f"file://{FOLDER}/imported", "--json", input=passed.decode())
    if ended.returncode == 0:
        rows = json.loads(ended.stdout)["rows"]
        told = f"export {pages} ended with {export.returncode}, and the import took {rows} of {ROWS} rows"
        end(int(rows != ROWS), told)
end(2 if CONTROL else 0, f"every import refused: {ended.stderr}")
