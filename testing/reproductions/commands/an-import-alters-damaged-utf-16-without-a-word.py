#!/usr/bin/env python3
"""An import of UTF-16 that has half a surrogate pair must not succeed with other keys than the file has (promise 14).

A column of fixed width has cut the emoji at the end of five keys in two.

With CONTROL=1 the emoji is whole.
"""

import base64
import json
import subprocess
import tempfile
from pathlib import Path

from small_cluster import CONTROL, need, play

NAMES = [f"name/{number}/Ann" + ("\U0001f600" if CONTROL else "\ud83d") for number in range(5)]


def story() -> tuple[bool, str]:
    with tempfile.TemporaryDirectory() as folder:
        rows, archive = Path(folder, "rows.jsonl"), f"file://{folder}/archive"
        lines = [{"key_text": key, "value_text": "1"} for key in [*(f"plain/{n}" for n in range(5)), *NAMES]]
        text = "\ufeff" + "".join(json.dumps(line, ensure_ascii=False) + "\r\n" for line in lines)
        rows.write_bytes(text.encode("utf-16-le", "surrogatepass"))
        done = subprocess.run(["tessera", "import", rows, "--to", archive], capture_output=True, text=True)
        if done.returncode:
            return not CONTROL, f"the import is refused: {done.stderr.strip()[-200:]}"
        export = subprocess.check_output(["tessera", "export", "--from", archive])
    keys = [base64.b64decode(row["key"]) for row in map(json.loads, export.splitlines()) if "key" in row]
    need(len(keys) == len(lines), f"the archive has {len(keys)} rows")
    altered = [key for key in keys if "\ufffd".encode() in key]
    return not altered, f"the import succeeds, and {len(altered)} keys have a character that the file lacks"


play(story)
