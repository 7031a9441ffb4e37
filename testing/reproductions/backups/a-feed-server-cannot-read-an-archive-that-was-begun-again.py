#!/usr/bin/env python3
"""The backup is stopped, its archive is emptied, and it is started again with another `--tick`. The new archive is sound. A consumer
begins again from an export, as the guide says. The feed server, which has kept running, gives it nothing, for ever, and says that
the archive lacks the writes, or that an object is damaged. A new server gives them at once.

What must happen: a feed server keeps no state, and gives every transaction from any cursor (docs/backup.md, Serve the change feed).

Cause: `run` (crates/tessera/src/feed/serve.rs) opens the archive once, and so keeps the old label's period, by which it lists the wrong
folders. `Archive::follow` (crates/archive/src/read/feed.rs) asks only for the label's size. A fix: read the label for each call.

CONTROL=1 keeps the tick.
"""

import os
import subprocess
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, spawn
from tessera import Feed, NotApplied, Rejected

URL = f"file://{FOLDER}/archive"


def serve(port):
    return spawn(
        ["tessera", "feed", "serve", "--from", URL, "--listen", f"127.0.0.1:{port}"],
        stderr=subprocess.DEVNULL,
    )


def obstacle(port, since, key):
    """None if the key comes within 30 s."""
    began = time.time()
    try:
        for batch in Feed(f"127.0.0.1:{port}", since=since):
            if any(key in it.writes for it in batch.transactions):
                return None
            if time.time() - began > 30:
                return batch.obstacle
    except (NotApplied, Rejected) as error:
        return str(error)


fleet = Fleet(3, flags=["--small"])
must(fleet.run("init", "--ranges", 2))
must(fleet.run("backup", "start", "--to", URL))
server = serve(7300)
must(fleet.run("put", "before", "paid"))
if obstacle(7300, 0, b"before") is not None:
    end(2, "the feed does not run")
must(fleet.run("backup", "stop"))
os.rename(f"{FOLDER}/archive", f"{FOLDER}/lost"), os.mkdir(f"{FOLDER}/archive")
must(fleet.run("backup", "start", "--to", URL, "--tick", "1s" if CONTROL else "330ms"))
since = fleet.now()
must(fleet.run("put", "after", "paid"))
serve(7301)
if obstacle(7301, since, b"after") is not None:
    end(2, "a new server does not give the payment either")
words = obstacle(7300, since, b"after")
if words is None or server.poll() is not None:
    end(0, "the old server gives the payment, or has ended")
end(1, f"the old server does not give the payment: {words}")
