#!/usr/bin/env python3
"""A cluster keeps outcomes for a week. Its backup is stopped, and a copy of the archive lacks the folder `notes/settings`.
The operator verifies that copy, and later restores it.

What must happen: `backup verify` "fails on any problem" (promise 117). Otherwise the archive's settings carry over (promise
118), and a payment in the cut keeps its outcome.

What happens: `verify` passes. The restore takes the archive for an import: the cluster gets the usual settings, and refuses
every id from before the cut as expired, so nobody can ask whether a payment was made. By the code, a restore under TLS is
refused altogether.

The cause: `Archive::look` (crates/archive/src/verify.rs) reads the notes of settings that it finds, and does not miss them in
an archive that is no import. `Restore::plan` (crates/tessera/src/restore.rs) then sets the horizon as for an import.

CONTROL=1 leaves the archive whole.
"""

import shutil

from backed_up import CONTROL, FOLDER, Fleet, end, must, run
from tessera import Client, Error, Transaction

URL = f"file://{FOLDER}/archive"
old = Fleet(3, flags=["--small"])
must(old.run("init", "--ranges", 1, "--retention", "7d"))
must(old.run("backup", "start", "--to", URL))
with Client(old.addr) as client:
    paid = client.transact(Transaction().add("acct/alice", 1))
must(old.run("backup", "stop"))
for name in old.ports:
    old.stop(name)
if not CONTROL:
    shutil.rmtree(f"{FOLDER}/archive/notes/settings")
verified = run("backup", "verify", "--from", URL)
if verified.returncode != 0:
    end(2 if CONTROL else 0, f"`verify` fails: {verified.stderr}")

new = Fleet(3, prefix="new", port=7500, flags=["--small"])
must(new.run("init", "--restore", URL))
with Client(new.addr) as client:
    try:
        is_paid = client.outcome(paid.id).committed
    except Error as error:
        end(1, f"`verify` has passed, and the restored cluster says of a payment in its cut: {error}")
end(int(not is_paid), f"the restored cluster says that the payment has committed: {is_paid}")
