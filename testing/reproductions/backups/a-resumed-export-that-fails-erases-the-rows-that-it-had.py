#!/usr/bin/env python3
"""An export runs out of room half way. The operator makes room, drops the last line, and resumes with `--after KEY >> FILE`.
That soon fails at a damaged object. The object is put back from a copy, the export is resumed again, and the file is imported.

What must happen: "To resume, drop that line, and give the same time and the key of the last whole line as `--after`"
(docs/backup.md). The file then has every row, as it does with release 0.8.0.

What happens: the second export cuts the file to no bytes, and so erases all that the first had written. It then writes the rows
of its buffer. The third export goes on from those and succeeds, and `import` takes a file that lacks the first half of the rows.

The cause: `end_within_a_line` in crates/tessera/src/export.rs takes `stream_position` for the file's end. A shell's `>>` leaves
that at 0 until a write has succeeded. It runs after any error, also one of the archive within the first 256 KiB.

CONTROL=1 leaves out the second export.
"""

import base64
import json
import os
import subprocess
from pathlib import Path

from backed_up import CONTROL, FOLDER, end, must, rows_of, run

ROWS, URL, FILE = 50_000, f"file://{FOLDER}/first", Path(FOLDER, "exported")
with open(f"{FOLDER}/rows", "w") as rows:
    for number in range(ROWS):
        key, value = (base64.b64encode(it).decode() for it in (b"acct/%08d" % number, os.urandom(100)))
        print(json.dumps({"key": key, "value": value}), file=rows)
must(run("import", f"{FOLDER}/rows", "--to", URL))
base = max(Path(FOLDER, "first/bases").iterdir(), key=lambda it: it.stat().st_size)
sound = base.read_bytes()
base.write_bytes(sound[: len(sound) // 2] + bytes(8) + sound[len(sound) // 2 + 8 :])


def resume(room="unlimited"):
    lines = FILE.read_bytes().split(b"\n")[:-1]
    os.truncate(FILE, sum(len(line) + 1 for line in lines))
    after = ["--after", json.loads(lines[-1])["key"]] if lines else []
    export = [
        "prlimit",
        f"--fsize={room}",
        "--core=0",
        "tessera",
        "export",
        "--from",
        URL,
        "--at",
        "2",
        *after,
    ]
    done = subprocess.run(["sh", "-c", '"$@" >> "$0"', FILE, *export], stderr=subprocess.DEVNULL)
    count = FILE.read_bytes().count(b"\n")
    print(f"after {len(lines)} rows, the export ends with {done.returncode}, and the file has {count}")
    return done.returncode


FILE.touch()
if resume(len(run("export", "--from", URL).stdout) - 100_000) == 0 or not FILE.stat().st_size:
    end(2, "the first export did not fail half way")
if not CONTROL and resume() != 1:
    end(2, "the second export did not fail")
base.write_bytes(sound)
if resume() != 0:
    end(2, "the last export has failed")
must(run("import", FILE, "--to", f"file://{FOLDER}/second"))
kept = len(rows_of(must(run("export", "--from", f"file://{FOLDER}/second"))))
end(int(kept != ROWS), f"the imported archive has {kept} of {ROWS} rows")
