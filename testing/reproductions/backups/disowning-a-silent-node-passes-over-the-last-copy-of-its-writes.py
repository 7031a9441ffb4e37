#!/usr/bin/env python3
"""The bucket is away while payments are made, and while their three holders are drained. Each is stopped, and n2 and n3 are rightly
removed. The bucket is back. The operator runs `node disown n1`, without `--force`, and then `node remove n1`, as that advises.

What must happen: `node remove` refuses a silent node "unless the archive and the other nodes have every write between them"
(docs/backup.md; promises 72 and 119). The script also passes if `node disown` refuses.

What happens: neither command says a word of unshipped writes, and the "data folder can be deleted". The archive has a gap.

Cause: `node disown` (crates/tessera/src/alarms.rs) makes no such check. `assess` (crates/tessera/src/backup/last_copy.rs) then finds
no member of that name, and takes that for no risk.

CONTROL=1 leaves `node disown` out.
"""

import signal

from backed_up import CONTROL
from old_holders import drain, give_up, judge, stage

fleet, bucket = stage()
drain(fleet, "n1", "n2", "n3")
for name in ("n2", "n3"):
    fleet.stop(name, signal.SIGTERM)
    give_up(fleet, "remove", name, may_refuse=False)
fleet.stop("n1", signal.SIGTERM)
bucket.is_away = False
if not CONTROL:
    give_up(fleet, "disown", "n1")
give_up(fleet, "remove", "n1")
judge(fleet)
