#!/usr/bin/env python3
"""An export is written to a disk that fills up, and the file is later imported.

What must happen: "What a failed export leaves is empty or ends within a line, so `import` refuses it" (docs/backup.md).

What happens: a full disk cuts the file at a block, and about one block in a hundred ends with a line. `import` then makes a
sound archive of the first rows. The script picks such a size for the disk. The export itself does exit with 1.

The cause: LINE_END in crates/tessera/src/export.rs only keeps a whole write from ending with a line, and a full disk takes
part of a write. A failed export could cut one byte off a regular file.

CONTROL=1 makes the disk one block larger.
"""

import atexit
import base64
import json
import os
import subprocess

from backed_up import CONTROL, FOLDER, end, must, run

ROWS, BLOCK = 10_000, os.sysconf("SC_PAGESIZE")
with open(f"{FOLDER}/rows", "w") as rows:
    for number in range(ROWS):
        key = base64.b64encode(b"acct/%08d" % number).decode()
        print(json.dumps({"key": key, "value": "MTAw"}), file=rows)
must(run("import", f"{FOLDER}/rows", "--to", f"file://{FOLDER}/first"))
whole = must(run("export", "--from", f"file://{FOLDER}/first"))
size = next(size for size in range(BLOCK, len(whole), BLOCK) if whole[size - 1] == "\n") + BLOCK * CONTROL

os.mkdir(disk := f"{FOLDER}/disk")
if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", disk]).returncode:
    end(2, "no small disk can be mounted")
atexit.register(subprocess.run, ["umount", disk])
with open(f"{disk}/rows", "w") as rows:
    if subprocess.run(["tessera", "export", "--from", f"file://{FOLDER}/first"], stdout=rows).returncode == 0:
        end(2, "the export did not fail")
imported = run("import", f"{disk}/rows", "--to", f"file://{FOLDER}/second")
if imported.returncode != 0:
    end(0, f"the import is refused: {imported.stderr.strip()}")
end(1, f"the failed export of {ROWS} rows is taken: {imported.stdout.strip()}")
