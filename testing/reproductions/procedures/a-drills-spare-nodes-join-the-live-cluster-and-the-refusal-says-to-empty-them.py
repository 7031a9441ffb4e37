#!/usr/bin/env python3
"""A team runs its first restore drill. docs/backup.md asks only for "spare nodes with empty data folders", so they install three with the
manual's `install_node`, which is the only way that it gives. That writes the live cluster's `join` ("Give every node a `join`"), and
the drill's single TESSERA_CERTS means the same authority. So the spares join the live cluster, and take half of its replicas.

The drill then fails with "spare1 has a cluster that did not begin with this cut; a restore needs nodes with empty data folders".
That is also what every later drill says if the last one's folders are still there, and emptying them is then right. It does not say that
the cluster is the very one that writes the archive, although the command has both ids. The team does as it says.
Half of the live cluster's ranges then lose their majority for good, and some lose all three replicas.

Promise 118: "The restore drill leaves the running cluster as it is."

Cause: docs/backup.md never mentions `join`, under Restore or A drill, and `Restore::founded_earlier` in crates/tessera/src/restore.rs gives the same
advice if `map.cluster() == self.archive.cluster()`. A fix: say there that the node is a member of the live cluster and must be drained, not emptied,
and say in the manual that the new nodes' `join` names only each other.

The script gives the spares a `join` of their own if the drill's text mentions one, and empties them only if the refusal asks for that
and does not speak of draining. CONTROL=1 gives them their own `join` anyway.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from site_of_the_manual import (
    ARCHIVES,
    CONTROL,
    REPO,
    addr,
    deploy,
    empty,
    end,
    install_node,
    must,
    must_json,
    not_staged,
    run,
    say,
    start,
    stop,
    until,
)
from tessera import Client, Error, Transaction

LIVE, SPARES, URL = ["db1", "db2", "db3"], ["spare1", "spare2", "spare3"], f"{ARCHIVES}/ledger"
manual = open(f"{REPO}/docs/disasters.md").read().split("## Restore")[1].split("\n## ")[0]
deploy(LIVE, init=("--ranges", 64))
must("backup", "start", "--to", URL)
client, accounts = (
    Client(addr(*LIVE), certs="certs/wallet"),
    [f"acct/{n * 1_562_500 + 1:08}" for n in range(64)],
)
for account in accounts:
    client.put(account, "100")

for name, zone in zip(SPARES, "abc", strict=False):
    install_node(name, zone, join=SPARES if CONTROL or "join" in manual else None)
time.sleep(10)


def is_at_rest():
    status = must_json("status")
    return not status["moves"] and all(node["state"] == "active" for node in status["nodes"])


if not until(is_at_rest, 120, 1):
    not_staged("the moves did not end")


def drill():
    variables = {"ARCHIVE": URL, "NEW_ARCHIVE": f"{ARCHIVES}/drill", "NEW_NODES": addr(*SPARES)}
    code, out, err = run(
        "-c", manual.split("```bash\n")[1].split("```")[0], program="bash", env=os.environ | variables
    )
    last = (
        out.splitlines()[-1]
        if code == 0
        else " ".join(line for line in err.splitlines() if line.startswith("error"))
    )
    say(f"the drill exits with {code}: {last}")
    return code, last


code, words = drill()
if code and "empty data folders" in words and "drain" not in words:
    say("the spares are stopped, emptied and started")
    stop(*SPARES)
    empty(*SPARES)
    for name in SPARES:
        start(name)


def is_lost(account):
    try:
        return client.transact(Transaction().get(account), timeout=20).entry(0).value != b"100"
    except Error:
        return True


lost = sum(ThreadPoolExecutor(64).map(is_lost, accounts))
say(must("status").splitlines()[0])
if lost:
    end(
        1,
        f"BUG: after the drill, {lost} of the live cluster's {len(accounts)} accounts cannot be read, and their disks are gone",
    )
end(0, "RIGHT: the live cluster has all its accounts")
