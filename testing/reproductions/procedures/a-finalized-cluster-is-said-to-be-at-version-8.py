#!/usr/bin/env python3
"""An upgrade is finalized `--without` a node that is down. That node comes back on the old release, and is the first in
`--addr`. The operator runs `finalize` again, as docs/operations.md says to do if its outcome is unknown, and `upgrade status`.

What must happen: both say that the cluster is at the new version, since its other nodes answer. Whether the operator can still go
back depends on that.

What happens: `finalize` exits with 4 and "nothing was changed", and `status` says "The cluster is at version 8. It cannot be
finalized yet". An operator who then rolls one node back has it exit with 65, which leaves the cluster without a majority.

The cause: `run` in crates/tessera/src/upgrade.rs goes by the map of the first node to answer, and the old node is shut out
before it gets the new one. `backup stop` had the same mistake, and now calls `Cluster::catch_up`.

TESSERA_OLD names the build of the last release. CONTROL=1 leaves the old node down.
"""

import time

from fleet import CONTROL, NEW, OLD, found, must, not_staged, say, tessera, verdict

if not OLD:
    not_staged("TESSERA_OLD is not set")
absent, *others = found("abc", program=OLD)
for node in others:
    node.stop()
    node.program = NEW
    if not node.start().await_ready():
        not_staged(f"{node.name} is not ready")
absent.stop()
must("upgrade", "finalize", "--without", absent.name)
if not CONTROL:
    absent.start()
time.sleep(5)

code, text = tessera("upgrade", "finalize", "--without", absent.name)
say("finalize:", code, text)
said = must("upgrade", "status").splitlines()[0]
if "at version 10" in said and code == 0:
    verdict(False, said)
others[0].stop()
others[0].program = OLD
say("a node that is rolled back exits with", others[0].start().process.wait(30))
say("a write:", *tessera("put", "acct/alice", 100, seconds=20))
verdict(True, said)
