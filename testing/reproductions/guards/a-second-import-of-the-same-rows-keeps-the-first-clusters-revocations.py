#!/usr/bin/env python3
"""A cluster is moved with `import --from-cluster` and `init --restore`. Before its writers start, the new cluster revokes an
admin, and is moved once more with the same commands and the same URL.

What must happen: the third cluster refuses that admin, or else the second import fails. It "keeps the cluster's revoked clients
and removed nodes, so the restored cluster shuts them out" (docs/backup.md, Export and import).

What happens: the import succeeds, and the revoked admin overwrites a balance in the third cluster.

Cause: `Import::finish` (crates/archive/src/import.rs) knows an archive only by its rows, and so adds the second cluster's note
of settings to the first's. Notes are numbered by epochs, which begin anew at a restore, so the older one counts as the newest.

CONTROL=1 gives the second import a URL of its own.
"""

from tls_cluster import ARCHIVES, CONTROL, addr, authority, cert, end, found, must, nodes, tessera

FIRST, SECOND, THIRD = (1, 2, 3), (4, 5, 6), (7, 8, 9)


def move(old, new, url):
    code, text = tessera("import", "--from-cluster", addr(old[0]), "--to", url, via=old)
    if code != 0:
        end(0 if old == SECOND and not CONTROL else 2, f"the import ends with {code}: {text}")
    for n in old:
        nodes[n].kill()
        nodes[n].wait()
    found(new, init=("--restore", url))


authority()
cert("admin", "mallory")
found(FIRST)
must("put", "acct/1", 100)
for key in "bcde":
    must("range", "split", key)
move(FIRST, SECOND, f"{ARCHIVES}/move")
must("cert", "revoke", "mallory", via=SECOND)
move(SECOND, THIRD, f"{ARCHIVES}/{'again' if CONTROL else 'move'}")
code, text = tessera("put", "acct/1", 0, who="mallory", via=THIRD)
end(int(code == 0), f"the revoked admin's put ends with {code}: {text}")
