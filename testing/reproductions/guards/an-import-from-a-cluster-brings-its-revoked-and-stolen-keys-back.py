#!/usr/bin/env python3
"""A cluster has revoked an admin, and removed a node with `--stolen`. It is moved with `import --from-cluster` and
`init --restore`, under the same authority. The revoked admin reads rows in the new cluster, and the stolen key joins it.
Neither command, nor docs/backup.md, says that the names must be revoked anew.

Promise 84: a revoked name is refused "after a restore". Also 50, for a removed node's name.

Cause: `import --from-cluster` stores no notes/settings, although it can read the map, and `ArchivedSettings::revoked_in`
(crates/node/src/shipping/settings.rs) takes every import for one that "no cluster stands behind".

CONTROL=1 moves the cluster with a backup.
"""

import shutil

from tls_cluster import (
    ARCHIVES,
    CONTROL,
    addr,
    authority,
    cert,
    end,
    found,
    must,
    must_json,
    nodes,
    serve,
    tessera,
    until,
)

URL, NEW = f"{ARCHIVES}/move", (5, 6, 7)
authority()
found((1, 2, 3, 4))
cert("admin", "mallory")
must("put", "acct/1", 100)
must("cert", "revoke", "mallory")
must("node", "drain", "n4")
must("node", "remove", "n4", "--stolen")
if CONTROL:
    must("backup", "start", "--to", URL)
    must("backup", "stop")
else:
    print(must("import", "--from-cluster", addr(1), "--to", URL))
for process in nodes.values():
    process.kill()
    process.wait()
found(NEW, init=("--restore", URL))

code, text = tessera("get", "acct/1", who="mallory", via=NEW)
shutil.rmtree("n4")
serve(4, seeds=NEW)
has_joined = until(lambda: "n4" in [it["name"] for it in must_json("status", via=NEW)["nodes"]], 8)
end(
    int(code == 0 or has_joined),
    f"the revoked admin's get ends with {code}: {text}; the stolen key has joined: {has_joined}",
)
