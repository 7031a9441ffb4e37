#!/usr/bin/env python3
"""A healthy cluster is moved to new machines by the steps under Restore in docs/backup.md. That is also the only way to change
`--retention` or `--replicas`. Step 1 is "Stop the old cluster", so every node gets SIGTERM and exits with 0. The restore exits with 0 too,
and lacks the payments that were confirmed in the last second or two. No fault is involved, and nothing warns.

Promise 1, "A transaction that was answered COMMITTED stays", for a user who follows the manual. Promise 79 excuses what "came after the
cut", but the steps never say how to get a cut that has everything.

Cause: a node that stops ships nothing more (`Drop for Shipping` in crates/node/src/shipping.rs), and logs nothing about it. Only
`tessera backup stop` and `backup now` wait for the last writes, and step 1 names neither. A fix: let step 1 read "If the old cluster still
serves, stop its writers and run `tessera backup stop`. Then stop its nodes."

The script stops the writers and runs either command if the section Restore names it. CONTROL=1 does so anyway.
"""

import re
import threading
import time

from site_of_the_manual import (
    ARCHIVES,
    CONTROL,
    REPO,
    addr,
    deploy,
    end,
    install_node,
    must,
    not_staged,
    run,
    say,
    stop,
)
from tessera import Client, Error, Transaction

OLD, NEW, URL = ["db1", "db2", "db3"], ["db7", "db8", "db9"], f"{ARCHIVES}/ledger"
steps = open(f"{REPO}/docs/disasters.md").read().split("## Restore")[1].split("\n#")[0]
flush = ["now"] if CONTROL else re.findall(r"backup (now|stop)", steps)
deploy(OLD)
must("backup", "start", "--to", URL)
client, paid, done = Client(addr(*OLD), certs="certs/wallet"), [], threading.Event()


def pay():
    try:
        while not done.wait(0.005):
            paid.append(client.transact(Transaction().add("acct/shop", 1, quiet=True), timeout=5).committed)
    except Error:
        pass


payer = threading.Thread(target=pay, daemon=True)
payer.start()
time.sleep(5.5)
if not payer.is_alive():
    not_staged("a payment failed")
if flush:
    done.set()
    payer.join()
    must("backup", flush[0])
codes = stop(*OLD)
if codes != [0, 0, 0]:
    not_staged(f"the nodes exited with {codes}")
payer.join()

for name, zone in zip(NEW, "abc", strict=False):
    install_node(name, zone, join=NEW)
code, out, err = run("init", "--addr", addr(*NEW), "--restore", URL)
say("init --restore:", code, err, out)
if code != 0:
    not_staged("the restore failed")
with Client(addr(*NEW), certs="certs/wallet") as restored:
    kept = int(restored.get("acct/shop").value)
if kept >= sum(paid):
    end(0, f"RIGHT: the restored cluster has all {sum(paid)} confirmed payments")
end(1, f"BUG: every command exited with 0, and {sum(paid) - kept} of {sum(paid)} confirmed payments are gone")
