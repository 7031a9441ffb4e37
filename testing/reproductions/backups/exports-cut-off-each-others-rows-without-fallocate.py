#!/usr/bin/env python3
"""Exports of four prefixes share one `>`, on a file system without fallocate (ramfs here). Nothing fails.

What must happen: "These may share a file" (docs/backup.md), so the file has all rows.

What happened: all ended with 0, but one had set the file's length, and so cut off others' lines.

CONTROL=1 uses tmpfs.
"""

import base64
import json
import os
import subprocess as sp

from fleet import CONTROL, DIR, NEW, not_staged, verdict

os.chdir(DIR)
PREFIXES, ROWS, URL = "abcd", 100_000, f"file://{DIR}/archive"


def run(*words, **options):
    return sp.run([NEW, *words], capture_output=True, text=True, **options)


with open("rows", "w") as file:
    for key in (f"{prefix}/{n:08}" for prefix in PREFIXES for n in range(ROWS)):
        print(json.dumps({"key": base64.b64encode(key.encode()).decode(), "value": "eHh4eHh4"}), file=file)
AT = json.loads(run("import", "rows", "--to", URL, "--json").stdout)["at"]


def export(*flags, to):
    return sp.Popen([NEW, "export", "--from", URL, "--at", AT, *flags], stdout=to, stderr=sp.DEVNULL)


os.mkdir("disk")
if sp.run(["mount", "-t", "tmpfs" if CONTROL else "ramfs", "none", "disk"]).returncode:
    not_staged("cannot mount")
results = []
for _ in range(8):
    with open("disk/file", "wb") as file:
        exports, expected = [export("--prefix", prefix, to=file) for prefix in PREFIXES], 4 * ROWS
        codes = [process.wait() for process in exports]
    if not any(codes) and (lines := open("disk/file", "rb").read().count(b"\n")) != expected:
        imported = run("import", "disk/file", "--to", f"{URL}2")
        results = [f"all end with 0, {lines} of {expected} lines; import ends with {imported.returncode}"]
        break
sp.run(["umount", "disk"])
verdict(bool(results), results)
