#!/usr/bin/env python3
# A cluster's machines are lost, and it is restored onto new ones under the same authority. The admin wants to shut the
# old n1 out. `tessera node remove n1 --stolen` says that there is no such node. `tessera cert revoke n1` succeeds, and
# says "the certificates of n1 are revoked". Whoever has n1's key then joins the new cluster, and is given its rows.
# The same goes for a node's certificate that was issued and has not joined yet.
#
# What must happen: a certificate can do "nothing once it is expired or revoked" (docs/promises.md). docs/security.md does
# say that `cert revoke` leaves nodes out, so the command must refuse, as it does for a member's name.
#
# Cause: `check_name` (crates/tessera/src/cert/revoke.rs) knows a node only from the map, and takes the authority's folder
# `n1` for a client's without reading its role. `Map::can_remove` knows no name that was never a member, so no command
# voids this one. A fix: read the role, and let `node remove --stolen` void any name.
#
# With CONTROL=1 n1 is removed from the old cluster before that is lost.
import os
import shutil
import subprocess as sp

from tls_cluster import ARCHIVES, CONTROL, authority, end, found, must, nodes, serve, tessera, until

URL, OLD, NEW, SECRET = f"{ARCHIVES}/a", (1, 2, 3, 4), (5, 6, 7), os.urandom(24).hex()
authority()
found(OLD, init=("--ranges", 6))
must("put", "acct/1", 100)
if CONTROL:
    must("node", "drain", "n1")
    must("node", "remove", "n1")
must("backup", "start", "--to", URL, via=[2])
for n in OLD:
    nodes[n].kill()
    nodes[n].wait()
found(NEW, init=("--restore", URL))
claims = []
for words in ("node", "remove", "n1", "--stolen"), ("cert", "revoke", "n1"):
    code, text = tessera(*words, via=NEW)
    print(" ".join(words), "->", code, text)
    if code == 0:
        claims.append(" ".join(words))
        break
if not claims:
    end(0, "no command claims to have shut the key out")
for share in range(0, 100, 5):
    must("put", f"acct/{share:02}000001", SECRET, via=NEW)
shutil.rmtree("n1")
serve(1, seeds=NEW)


def has_rows():
    return sp.run(["grep", "-rqaF", SECRET, "n1"], stderr=sp.DEVNULL).returncode == 0


until(lambda: nodes[1].poll() is not None or has_rows(), 90)
if has_rows():
    end(1, f"BUG: after `{claims[0]}` succeeded, that key joined the cluster and was given its rows")
end(0, f"the key was given no rows, and its node ended with {nodes[1].poll()}")
