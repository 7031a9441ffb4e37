#!/usr/bin/env python3
"""The bucket is away while payments are made. n1 is cut off from its peers, though the operator still reaches it, and more payments
follow. All three holders are drained. n2 and n3, which alone have the later payments, are stopped and removed. Then n1 and the
bucket come back.

What must happen: `node remove` refuses a node with unshipped writes, and a silent one "unless the archive and the other nodes have
every write between them" (docs/backup.md; promises 72 and 119).

What happens: both removals succeed with no warning, and say that the "data folder can be deleted". The archive has a gap.

Cause: n1 has missed its drain, so its log still counts as open, and `find_writes` (crates/node/src/shipping/owed.rs) vouches for
all later times. `risk_of_silent` (crates/tessera/src/backup/last_copy.rs) asks neither for its epoch nor for how far it has come.

WHO=n1 removes n1 too, which only warns: `has_leftovers` (crates/node/src/shipping.rs) is false while a node believes that it
holds a range. CONTROL=1 leaves the cut out.
"""

import os
import signal
import subprocess
import time

from backed_up import CONTROL
from old_holders import drain, give_up, judge, stage
from tessera import Client

RULES = (
    "meta skgid 7001 tcp dport { 7412,7422,7432,7442,7452 } drop; tcp dport 7402 drop; tcp sport 7402 drop;"
)
fleet, bucket = stage(wrap=lambda name: ["setpriv", "--regid", 7000 + int(name[1]), "--clear-groups"])
if not CONTROL:
    table = f"table inet cut {{\nchain out {{\ntype filter hook output priority 0;\n{RULES}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
with Client(["127.0.0.1:7411"]) as client:
    for number in range(10):
        client.put(f"acct/later/{number}", "paid")
        time.sleep(0.1)
drain(fleet, "n1")
drain(fleet, "n2", "n3")
for name in ("n2", "n3"):
    fleet.stop(name, signal.SIGTERM)
    give_up(fleet, "remove", name)
if os.environ.get("WHO") == "n1":
    give_up(fleet, "remove", "n1")
    fleet.stop("n1")
elif not CONTROL:
    subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
bucket.is_away = False
time.sleep(15)
judge(fleet)
