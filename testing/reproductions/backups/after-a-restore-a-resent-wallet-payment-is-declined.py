#!/usr/bin/env python3
"""The example wallet confirms a payment, and the cluster is lost before the archive has it. The service has saved each transaction. After the restore it
does what docs/backup.md says: "One that came after the cut is lost, and a resend runs it once."

The resend is declined, for good. docs/guide.md says to "guard every payment with `if_before(id.unix_ms + 10_000)`", and no restore
takes under ten seconds. The payee has handed over the goods and is never paid. The guard cannot be dropped either, since statements rely on it.

Promise 79, with the limit of 114 that every payment carries that guard.

Cause: the two pages do not fit together, and neither has the steps of a reconciliation. A fix: say under Restore that each
confirmed payment whose version is not below the cut's time must be settled with `outcome`, in the order of versions, and if that says CANCELLED be
made again under a new id.

The script does that if the section Restore mentions `outcome`, `if_before` or a deadline. CONTROL=1 does so anyway.
"""

import re
import time

from wallet import Wallet

from site_of_the_manual import (
    ARCHIVES,
    CONTROL,
    REPO,
    addr,
    backup_now,
    deploy,
    empty,
    end,
    must,
    nodes,
    not_staged,
    say,
    start,
    stop,
)
from tessera import Client, Verdict

NODES, URL = ["db1", "db2", "db3"], f"{ARCHIVES}/ledger"
is_told = re.search(
    "`outcome`|if_before|deadline",
    open(f"{REPO}/docs/disasters.md").read().split("## Restore")[1].split("\n## ")[0],
)


class Saving(Client):
    def transact(self, transaction, **options):
        saved.append(transaction)
        return super().transact(transaction, **options)


deploy(NODES)
must("backup", "start", "--to", URL)
saved = []
with Saving(addr(*NODES), certs="certs/wallet") as client:
    Wallet(client).deposit("acct/alice", 1000)
    backup_now()
    time.sleep(1.1 - time.time() % 1)
    if not Wallet(client).transfer("acct/alice", "acct/shop", 300, "goods"):
        not_staged("the payment was declined")
    for name in NODES:
        nodes[name].kill()
stop(*NODES)
empty(*NODES)

time.sleep(10)
for name in NODES:
    start(name)
must("init", "--restore", URL)
must("backup", "start", "--to", f"{ARCHIVES}/second")
client = Client(addr(*NODES), certs="certs/wallet")
if client.get("acct/shop"):
    not_staged("the payment is in the cut")
if CONTROL or is_told:
    if client.outcome(saved[-1].id).verdict is Verdict.CANCELLED:
        Wallet(client).transfer("acct/alice", "acct/shop", 300, "goods")
else:
    receipt = client.transact(saved[-1])
    say("the resend:", receipt.verdict.name, "at guard", receipt.failed_index)
balance, _ = Wallet(client).statement("acct/shop")
end(0, "RIGHT: the shop was paid once") if balance == 300 else end(
    1, f"BUG: after the resend, the shop has {balance} of its 300 confirmed cents"
)
