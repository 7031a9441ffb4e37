#!/usr/bin/env python3
"""A cluster with a backup in a bucket is lost. The operator follows the steps of docs/backup.md, Restore. The new nodes have
"keys that may get the archive's objects", and the command has "keys that may get and list objects, and put them below
`notes/plan/`".

What must happen: the archive is restored, as it is by 0.8.0 with the same keys (promise 78).

What happens: `init --restore` fails, since each node is refused a listing of `notes/settings`. Neither the manual nor the
steps in CHANGELOG.md say that the nodes' keys now need more, so keys that passed every drill of 0.8.0 fail in the disaster.

The cause is new in 0.9.0. `Loader::open` (crates/node/src/restore/loader.rs) calls `ArchivedSettings::revoked_in`, which lists
the notes. It does so even without TLS, where the result is not used.

CONTROL=1 lets the nodes' keys list too.
"""

import os
import re
from urllib.parse import unquote

from backed_up import CONTROL, FOLDER, Fleet, end, must
from bucket import Bucket, Handler


class Guard(Handler):
    def serve(self):
        key = re.search("Credential=([^/]*)", self.headers["Authorization"])[1]
        reads, lists = self.command in ("GET", "HEAD"), "list-type" in self.path
        may = {
            "new-nodes": reads and (CONTROL or not lists),
            "command": reads or (self.command == "PUT" and "/notes/plan/" in unquote(self.path)),
        }
        if may.get(key, True):
            return super().serve()
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.answer(403, "<Error><Code>AccessDenied</Code></Error>")

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve


os.mkdir(f"{FOLDER}/s3")
Bucket(f"{FOLDER}/s3", 1e9).RequestHandlerClass = Guard
URL = "s3://backups/ledger"
lost = Fleet(3, flags=["--small"], archives=URL)
must(lost.run("init", "--ranges", 2))
must(lost.run("put", "acct/alice", 100))
must(lost.run("backup", "start", "--to", URL))
must(lost.run("backup", "stop"))
for name in lost.ports:
    lost.stop(name)

os.environ["AWS_ACCESS_KEY_ID"] = "new-nodes"
new = Fleet(3, "m", 8400, ["--small"], archives=URL)
os.environ["AWS_ACCESS_KEY_ID"] = "command"
done = new.run("init", "--restore", URL, timeout=40)
if done.returncode != 0:
    end(
        1 if "AccessDenied" in done.stderr else 2,
        f"the restore ended with {done.returncode}: {done.stderr[-600:]}",
    )
end(int(must(new.run("get", "acct/alice")).strip() != "100"), "the archive was restored")
