#!/usr/bin/env python3
"""A range moves. Customers' rows in it are deleted, and `tessera purge` says that the values have left the files of all nodes.
Then the power fails, and all nodes are started again.

What must happen: a purge "succeeds once the old values have left every node's files" (docs/operations.md, Erase deleted rows).

What happens: old journal segments, tables, files of the change log and the move's staged copy are back under their names, with
the values. The start deletes the first three. The staged copy, which has all the range's rows from before the deletion, stays
until the journal has grown enough for another checkpoint, which on a quiet node is never.

The cause: `Purge::rewrite` (crates/node/src/purge.rs) waits until those files are no longer listed, and nothing syncs their
folders. `Staging::discard_uninstalled` (crates/store/src/copy/staging.rs) keeps a copy that was installed until the next trim,
and `begin_checkpoint_if_due` (crates/protocol/src/member/checkpoint.rs) hurries that only for an install that is in the journal.

A fix: sync the folders of the journal, the tables, the staged copies and the change log before answering.
CONTROL=1 syncs the file systems before the cut.
"""

import json
import os
from pathlib import Path

from power_cuts import CONTROL, FOLDER, Fleet, end, must, power_cut, shell, until
from tessera import Client, Transaction

fleet = Fleet(4, flags=["--small", "--archives", f"file://{FOLDER}"])
must(fleet.run("init", "--ranges", 1)), must(fleet.run("settings", "--autopilot", "paused"))
must(fleet.run("backup", "start", "--to", f"file://{FOLDER}/archive"))
client = Client(fleet.addr.split(","))


def holders():
    def holds(file):
        try:
            return secret in file.read_bytes()
        except OSError:
            return False

    return [
        str(it.relative_to(FOLDER))
        for node in fleet
        for folder, _, names in os.walk(node.disk.place)
        for it in (Path(folder, name) for name in names)
        if holds(it)
    ]


for _ in range(5):
    secret, deletion = os.urandom(24), Transaction()
    for n in range(200):
        client.transact(Transaction().put(f"customer/{n}", secret + os.urandom(30000)))
        deletion = deletion.delete(f"customer/{n}")
    data = next(
        it for it in json.loads(must(fleet.run("status", "--json")))["ranges"] if not it.get("system")
    )
    spare = next(node.name for node in fleet if node.name not in data["replicas"])
    must(fleet.run("range", "move", data["id"], "--from", data["replicas"][0], "--to", spare))
    client.transact(deletion)
    must(fleet.run("purge", "--prefix", "customer/"))
    CONTROL and [shell("sync", "-f", node.disk.place) for node in fleet]
    power_cut(fleet)
    print("after the cut:", holders())
    fleet.start()
    all(node.is_ready() for node in fleet) or end(2, "a node is not ready")
    until(lambda: not holders(), 60, 2) or end(
        1, f"a minute after the start, the purged values are in {holders()}"
    )
end(0, "no purged value came back to stay")
