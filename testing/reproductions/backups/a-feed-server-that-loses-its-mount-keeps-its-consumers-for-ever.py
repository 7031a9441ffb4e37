#!/usr/bin/env python3
"""Two feed servers read one shared folder, and a consumer has both addresses. The first server loses its mount. A new call to it
is rightly refused as UNAVAILABLE, so a new consumer goes to the second. But the running call goes on for ever with empty batches,
whose obstacle says, untruly, that "the archive lacks the writes". Its consumer never gets another payment.

What must happen: given several servers, a client fails over among them, and `obstacle` says why the feed stands still
(docs/guide.md, Follow the changes). A gap in the archive means that consumers must begin again from an export (docs/backup.md).

Cause: a folder that is not mounted lists as empty. `Archive::follow` (crates/archive/src/read/feed.rs) looks for the label for that
reason, but `Feed::begin_stretch` does not before it reports `Waiting`. A fix: look for it there too, now and then.

CONTROL=1 kills the first server instead.
"""

import os
import subprocess
import threading
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, spawn
from tessera import Feed, NotApplied

fleet, mounts = Fleet(3, flags=["--small"]), [f"{FOLDER}/mount{number}" for number in (0, 1)]
must(fleet.run("init", "--ranges", 2))
must(fleet.run("backup", "start", "--to", f"file://{FOLDER}/archive"))
for mount in mounts:
    os.mkdir(mount)
    if subprocess.run(["mount", "--bind", f"{FOLDER}/archive", mount]).returncode:
        end(2, "nothing can be mounted here")
servers = [
    spawn(
        ["tessera", "feed", "serve", "--from", f"file://{mount}", "--listen", f"127.0.0.1:{7300 + number}"],
        stderr=subprocess.DEVNULL,
    )
    for number, mount in enumerate(mounts)
]
time.sleep(2)


class Consumer(threading.Thread):
    def __init__(self):
        super().__init__(daemon=True)
        self.keys, self.obstacle = set(), ""
        self.start()

    def run(self):
        feed = Feed("127.0.0.1:7300,127.0.0.1:7301")
        for _ in range(20):
            try:
                for batch in feed:
                    self.keys.update(key for it in batch.transactions for key in it.writes)
                    self.obstacle = batch.obstacle or self.obstacle
            except NotApplied:
                pass

    def gets(self, key, seconds):
        return any(key in self.keys or time.sleep(0.1) for _ in range(10 * seconds))


old = Consumer()
must(fleet.run("put", "before", "paid"))
if not old.gets(b"before", 15):
    end(2, "the feed does not run")
servers[0].kill() if CONTROL else subprocess.run(["umount", "--lazy", mounts[0]], check=True)
must(fleet.run("put", "after", "paid"))
if not Consumer().gets(b"after", 15):
    end(2, "a new consumer does not get the payment either")
has_it = old.gets(b"after", 60)
subprocess.run(["umount", "--lazy", "--quiet", *mounts])
end(0, "the consumer went on at the other server") if has_it else end(
    1, f"after 60 s the consumer still waits at the first server: {old.obstacle}"
)
