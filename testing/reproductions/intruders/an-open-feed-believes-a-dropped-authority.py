#!/usr/bin/env python3
"""A feed server's key was stolen, so the authority is replaced in the three rounds of docs/security.md, on the nodes and in the
folder of running consumers. The server with the old key, an unchanged `tessera feed serve`, keeps running and accepts both authorities.

What must happen: "nobody trusts the old one", so no consumer takes anything more from that server (promises 50 and 53).

What happens: Go, Java and Python consumers go on taking transactions from it.

Cause: a feed reads its folder only when it dials.

CONTROL=1 restarts the server after the third round.
"""

import shutil
import subprocess
import time
from pathlib import Path

from client_drivers import drivers
from stolen_key import replace_authority
from tls_cluster import (
    ARCHIVES,
    CONTROL,
    FEED,
    authority,
    cert,
    end,
    found,
    must,
    not_staged,
    serve_feed,
    spawn,
    spawned,
    until,
)

HOLDERS = ["alice", "n1", "n2", "n3"]
DRIVERS = drivers(".")


def those_with(key):
    return [name for name in DRIVERS if key.encode().hex() in Path(f"{name}.out").read_text()]


authority()
found()
must("backup", "start", "--to", f"{ARCHIVES}/a")
server = serve_feed(f"{ARCHIVES}/a")
for name, command in DRIVERS.items():
    words = [*command, FEED, "5000", "certs/alice", "", "0", "0", "1"]
    spawned.append(subprocess.Popen(words, stdin=subprocess.PIPE, stdout=open(f"{name}.out", "w")))
must("put", "earlier", 1)
if not until(lambda: those_with("earlier") == list(DRIVERS), 30):
    not_staged(f"only {those_with('earlier')} follow the feed")

replace_authority(HOLDERS, left_behind=["feed1"])
if CONTROL:
    server.kill()
    server.wait()
    spawn(server.args, "feed")
time.sleep(10)
must("put", "later", 1)
time.sleep(6)
end(
    int(bool(those_with("later"))),
    f"a write made 12 s after the third round came from the old key to {those_with('later')}",
)
