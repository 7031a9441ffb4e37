#!/usr/bin/env python3
"""Two disks of six die together, so a few ranges are lost for good. All other ranges go on confirming payments, and ship them
to the archive. The only way to get the lost ranges back is a restore, so the operator follows docs/backup.md.

`tessera init --restore URL`, with no `--at`, exits with 0 and goes back to the moment at which the disks died. Every payment that the
healthy ranges confirmed since is dropped, although the archive has it: `export --prefix` prints it. `backup verify` finds no problem.
Neither says that later writes exist. Here that is 20 s of payments. In earnest it is the hours that it takes to give the disks up.

Promise 78: "Without `--at`, the command refuses if a gap hides later writes."

Cause: `Archive::gap_after` in crates/archive/src/read/plan.rs skips every break that reaches `Timestamp::MAX`, and takes it for the archive's
ragged end, however far the other keys' slices go on. A fix: refuse, and name the keys and `--at`, if other keys' slices reach more than a few
ticks further. `newest` in crates/tessera/src/restore.rs has the words for it.

CONTROL=1 loses no disk.
"""

import signal
import time

from site_of_the_manual import (
    ARCHIVES,
    CONTROL,
    addr,
    backup_now,
    deploy,
    empty,
    end,
    install_node,
    must,
    nodes,
    not_staged,
    rows_of,
    run,
    say,
    stop,
    until,
)
from tessera import Client, Error, Transaction

OLD, NEW, URL = [f"db{n}" for n in range(1, 7)], ["db7", "db8", "db9"], f"{ARCHIVES}/ledger"
deploy(OLD, init=("--ranges", 16))
must("backup", "start", "--to", URL)
client, accounts = (
    Client(addr(*OLD), certs="certs/wallet"),
    [f"acct/{n * 6_250_000 + 1:08}" for n in range(16)],
)
for account in accounts:
    client.put(account, "0")
backup_now()


def answers(account):
    try:
        return client.transact(Transaction().get(account), timeout=2).committed
    except Error:
        return False


if not CONTROL:
    stop("db5", "db6", how=signal.SIGKILL)
    empty("db5", "db6")
healthy = list(filter(answers, accounts))
say(f"{len(healthy)} of {len(accounts)} ranges still serve")
if not healthy or (len(healthy) == len(accounts)) != CONTROL:
    not_staged("the two disks must cost some ranges, and not all")

paid, limit = dict.fromkeys(healthy, 0), time.time() + 20
while time.time() < limit:
    for account in healthy:
        paid[account] += client.transact(Transaction().add(account, 1, quiet=True), timeout=30).committed
    time.sleep(0.2)
after = time.time_ns()


def is_archived(account):
    code, out, _ = run("export", "--from", URL, "--prefix", account, "--at", after)
    return code == 0 and int(rows_of(out)[account.encode()][0]) == paid[account]


if not until(lambda: all(map(is_archived, healthy)), 30, 1):
    not_staged("the healthy ranges did not ship their payments")
say(f"{sum(paid.values())} payments were confirmed, and `export --prefix` finds them all in the archive")
time.sleep(3)

client.close()
stop(*[name for name in OLD if nodes[name].poll() is None])
say("verify:", *run("backup", "verify", "--from", URL))
for name, zone in zip(NEW, "abc", strict=False):
    install_node(name, zone, join=NEW)
code, out, err = run("init", "--addr", addr(*NEW), "--restore", URL)
say("init --restore:", code, err, out)
if code == 4 and not CONTROL:
    end(0, "RIGHT: the restore refused to drop later writes unasked")
if code != 0:
    not_staged("the restore failed")
with Client(addr(*NEW), certs="certs/wallet") as client:
    kept = sum(int(client.get(account).value) for account in healthy)
if kept == sum(paid.values()):
    end(0, f"RIGHT: the restored cluster has all {kept} payments")
end(
    1,
    f"BUG: the restore exited with 0, and has {kept} of the {sum(paid.values())} confirmed payments that are in the archive",
)
