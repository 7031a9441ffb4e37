#!/usr/bin/env python3
"""The operator stops the writers for `import --from-cluster`, and overlooks one. That worker keeps retrying a payout: one
transaction moves its row from `pending/` to `sending/`, and the next moves it back. So the row always exists under one of the two.
The operator runs the import again whenever it refuses.

What must happen: the import "stores nothing if a row has changed" (promise 86), and "fails if anything is written meanwhile"
(its help). That check is there for the writer who was overlooked.

What happens: one of the imports succeeds, and its archive has no row of the payout, which is a state that never existed.

Cause: `read` (crates/tessera/src/import/cluster.rs) compares two passes, since "any write changes a version". A row that is put
and deleted leaves no version, and each range is read at another moment. If both passes miss the row, they agree.

CONTROL=1 stops that worker too.
"""

import json
import time
from base64 import b64decode

from scene import CONTROL, FOLDER, Cluster, background, end
from tessera import Client, Transaction


def retry():
    here, there = "pending/payout-17", "sending/payout-17"
    while True:
        client.transact(Transaction().if_exists(here).delete(here).put(there, "5000"))
        here, there = there, here
        time.sleep(0.01)


cluster = Cluster()
client = Client(cluster.addresses)
for first in range(0, 5000, 500):
    receipts = Transaction()
    for number in range(first, first + 500):
        receipts = receipts.put(f"receipt/{number}", "paid")
    client.transact(receipts)
client.put("pending/payout-17", "5000")
if not CONTROL:
    background(retry)
url = f"file://{FOLDER}/imported"
for run in range(1, 151):
    ended = cluster.run("import", "--from-cluster", cluster.addresses, "--to", url)
    if ended.returncode == 0:
        lines = cluster.tessera("export", "--from", url).splitlines()
        payouts = [key for line in lines if b"payout" in (key := b64decode(json.loads(line).get("key", "")))]
        end(int(len(payouts) != 1), f"import {run} succeeded, and has the payout under {payouts}")
    if "stop all writers" not in ended.stderr:
        end(2, ended.stderr)
end(2 if CONTROL else 0, "every import refused")
