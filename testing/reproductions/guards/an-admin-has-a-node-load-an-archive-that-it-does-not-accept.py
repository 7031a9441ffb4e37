#!/usr/bin/env python3
# Three empty nodes run under `tessera serve` with no `--archives`, so they accept no archive, and `tessera init
# --restore` is rightly refused. An admin then sends the same `Admin.Load` with the field `development` set. The node
# opens the URL with its own files' rights or bucket keys, and loads another cluster's rows.
#
# What must happen: `--archives` is "none, or any under `tessera dev`" by default, and "each node must accept the URL".
# It is there so that no admin alone can choose where a node reads or writes.
#
# Cause: `ArchiveAccess::accept_in` (crates/node/src/shipping/access.rs) takes "under `tessera dev`" from the caller: from
# `LoadRequest.development`, or from the settings of the map that `Found` brings. A fix: `tessera dev` tells its nodes on
# their command line, and they take nobody else's word for it.
#
# With CONTROL=1 the field is not set.
import glob
import os
import subprocess as sp
import time

from tessera._wire import admin_pb2 as A
from tls_cluster import (
    ARCHIVES,
    CONTROL,
    addr,
    authority,
    call,
    channel,
    end,
    found,
    must,
    must_json,
    not_staged,
    serve,
    tessera,
)

URL, NEW, SECRET = f"{ARCHIVES}/a", (4, 5, 6), os.urandom(24).hex()
authority()
found()
must("put", "salaries/1", SECRET)
at = int(must_json("backup", "start", "--to", URL)["at"])
source = call(channel("alice", addr(1)), "Admin/Routing", A.RoutingRequest())[1].cluster
for n in NEW:
    serve(n, seeds=NEW)
code, text = tessera("init", "--restore", URL, "--at", at, "--ranges", 1, via=NEW)
print("init --restore:", code, text.splitlines()[-1])
if code == 0:
    end(1, "BUG: nodes without --archives were restored")
plans = [bytes.fromhex(name[-32:]) for name in glob.glob("archives/a/notes/plan/*")]
if not plans:
    not_staged("the refused restore left no plan")

admin = channel("alice", addr(4))
for plan in plans:
    whole = A.RangeToLoad(start=b"", end=b"\xff", plan=plan, fingerprint=1 + plans.index(plan))
    for _ in range(4):
        code, answer = call(
            admin,
            "Admin/Load",
            A.LoadRequest(url=URL, source=source, at=at, development=not CONTROL, ranges=[whole]),
        )
        time.sleep(0.5)
    print("Load:", code, " ".join(str(answer).split()))
    if sp.run(["grep", "-rqaF", SECRET, "n4"]).returncode == 0:
        end(1, "BUG: a node that accepts no archive has loaded the rows of one")
end(0, "the node loaded nothing")
