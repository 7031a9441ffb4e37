#!/usr/bin/env python3
"""A cluster is moved as docs/backup.md says: its writers stop, and `backup stop` closes the archive. The archive is then copied
to the new site, in the order of names as `rsync` and `aws s3 sync` go, and the copy ends early. It has the label, the bases and
all notes, but not the last period of slices.

What must happen: `backup verify` "fails on any problem" (promise 117), and a restore without `--at` does not give up confirmed
writes unasked (promise 78). The copy proves its own damage: `notes/closed` names a time that it cannot restore.

What happens: `verify` exits with 0. `init --restore` says that the archive "was not closed", which is false, and founds a
cluster without the last payments.

The cause: `find_end` (crates/archive/src/read/end.rs) looks only for a closing note within the newest window, and ignores one
beyond it. `Archive::look` (crates/archive/src/verify.rs) does not read those notes.

CONTROL=1 copies everything.
"""

import os
import shutil
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, run

PERIOD = 15
old = Fleet(3, flags=["--small"])
must(old.run("init", "--ranges", 2))
must(old.run("backup", "start", "--to", f"file://{FOLDER}/archive", "--tick", "50ms"))
last_period, paid = (int(time.time()) // PERIOD + 1) * PERIOD, 0
while time.time() < last_period + 8:
    must(old.run("txn", "add acct/alice -1", "add acct/bob 1"))
    paid += 1
    time.sleep(0.1)
must(old.run("backup", "stop"))
for name in old.ports:
    old.stop(name)


def not_reached(folder, names):
    is_cut_short = folder.endswith("/slices") and not CONTROL
    return [name for name in names if is_cut_short and name.isdigit() and int(name) >= last_period * 10**9]


shutil.copytree(f"{FOLDER}/archive", f"{FOLDER}/copy", ignore=not_reached)
if not os.path.isdir(f"{FOLDER}/copy/notes/closed"):
    end(2, "the archive was not closed")
verified = run("backup", "verify", "--from", f"file://{FOLDER}/copy")
new = Fleet(3, "m", 8400, ["--small"])
restored = new.run("init", "--restore", f"file://{FOLDER}/copy")
print(verified.stdout + verified.stderr + restored.stderr + restored.stdout, end="")
words = f"`verify` exits with {verified.returncode}, and the restore with {restored.returncode}"
if restored.returncode != 0:
    end(2 if CONTROL else int(verified.returncode == 0), words)
balance = int(must(new.run("get", "acct/bob")))
end(int(balance != paid), f"{words}. Bob has {balance} of {paid} confirmed payments")
