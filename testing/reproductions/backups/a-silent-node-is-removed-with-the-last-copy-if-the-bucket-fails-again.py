#!/usr/bin/env python3
"""The bucket is away while payments are made, and while their three holders are drained. Each is then stopped and removed in turn.
n2 and n3 rightly may go, since n1 has the payments. Once n1 has stopped, the bucket is back for a moment, and then fails again.

What must happen: `node remove` refuses a silent node "unless the archive and the other nodes have every write between them"
(docs/backup.md; promises 72 and 119).

What happens: it exits with 0 and no warning, and says that the "data folder can be deleted". The archive has a gap.

Cause: if no node can read the archive, `risk_of_silent` (crates/tessera/src/backup/last_copy.rs) looks only at the times from those
on that the others know to be archived. The new holders know only what they have shipped themselves, which lies after the gap.

CONTROL=1 leaves the bucket up.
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
fleet.now(), fleet.now()
bucket.is_away = not CONTROL
give_up(fleet, "remove", "n1")
bucket.is_away = False
judge(fleet)
