#!/usr/bin/env python3
"""A node dies, as in a power cut, while it writes an object to an archive that is a folder. It is started again.
Later the customer is erased by the book: the rows are deleted and purged, a new base is written, and the archive is pruned.

What must happen: "The archive keeps values until they are pruned" (docs/operations.md, Erase deleted rows), and a prune "deletes
what no time in the last seven days needs" (docs/backup.md). So no file of the archive has the value any more.

What happens: the purge, the prune and `backup verify` all succeed, and the value stays in a file `NAME#1` for ever.
So does the room that it takes, which for a part of a base is tens of megabytes at each such death.

The cause: `Bucket::create` (crates/archive/src/bucket.rs) writes through object_store's `LocalFileSystem`, which stages each
object as `NAME#N` and hides such names from every listing. So `Archive::prune` (prune.rs) never sees one that was left.

A fix: have a prune of a folder delete the staged files that are older than `--keep`. CONTROL=1 stops the node cleanly.
"""

import glob
import os
import signal
import threading
import time
from pathlib import Path

from power_cuts import CONTROL, FOLDER, Fleet, end, must, run, until
from tessera import Client, Transaction

URL, SECRET = f"file://{FOLDER}/archive", os.urandom(2000)
fleet = Fleet(3, flags=["--small", "--archives", URL])
must(fleet.run("init", "--ranges", 1))
must(fleet.run("backup", "start", "--to", URL))
client, stops = Client(fleet.addr.split(",")), threading.Event()


def holders():
    return [
        it for it in Path(FOLDER, "archive").rglob("*") if it.is_file() and SECRET[500:540] in it.read_bytes()
    ]


def write():
    while not stops.wait(0.1):
        client.transact(Transaction().put("customer/7", SECRET))


def catch_a_writer():
    """Freezes a node that has a file of the archive open for writing, with the value in it."""
    for node in fleet:
        for link in glob.glob(f"/proc/{node.process.pid}/fd/*"):
            try:
                if (path := os.readlink(link)).startswith(f"{FOLDER}/archive/slices/") and os.lstat(
                    link
                ).st_mode & 0o200:
                    node.process.send_signal(signal.SIGSTOP), time.sleep(0.1)
                    if os.readlink(link) == path and SECRET[500:540] in Path(path).read_bytes():
                        return node
            except OSError:
                pass
        node.process.send_signal(signal.SIGCONT)


(writer := threading.Thread(target=write, daemon=True)).start()
time.sleep(3)
victim = fleet[0] if CONTROL else until(catch_a_writer, 150, 0) or end(2, "no node was caught writing")
stops.set(), writer.join()
victim.stop(signal.SIGTERM if CONTROL else signal.SIGKILL), victim.start(), victim.is_ready()
must(fleet.run("backup", "now"))
holders() or end(2, "the value cannot be seen in the archive")
must(fleet.run("delete", "customer/7"))
must(fleet.run("purge", "--prefix", "customer/"))
must(fleet.run("backup", "now", "--base"))
time.sleep(3)
print(must(run("backup", "prune", "--from", URL, "--keep", "1s")).strip())
print(must(run("backup", "verify", "--from", URL)).strip())
[node.stop() for node in fleet]
left = [str(it.relative_to(FOLDER)) for it in holders()]
end(*((1, f"the erased value is still in {left}") if left else (0, "the value has left the archive")))
