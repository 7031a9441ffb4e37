#!/usr/bin/env python3
"""A consumer's certificate is renewed by copying its files one after the other. Between the key and the certificate, its feed
server restarts.

What must happen: the loop goes on. "To renew one, replace its files. Nothing needs a restart" (docs/security.md, promise 53), and
a feed raises only `Rejected` and `NotApplied`. The client of 0.8.0 goes on once the files fit, and the other three keep the old ones.

What happens: `ssl.SSLError` (KEY_VALUES_MISMATCH) comes out of the loop at once, which also ends `mirror.py follow`.

Cause: `Feed._channel` (clients/python/src/tessera/_feed.py) makes a `Tunnel` for each connection, outside the `try`, and
`Tunnel.__init__` (_tunnel.py) raises if the files do not fit together. `Cluster._named` (_cluster.py) has the same mistake: one
link that cannot be made fails the call, although the other replicas are connected.

CONTROL=1 replaces both files before the server restarts.
"""

import shutil
import time
from threading import Thread

from tessera import Feed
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
    until,
)

keys, failures = set(), []


def consume():
    try:
        for batch in Feed(FEED, prefixes="acct/", certs="deployed"):
            keys.update(key for it in batch.transactions for key in it.writes)
    except Exception as error:
        failures.append(error)


authority()
found()
must("backup", "start", "--to", url := f"{ARCHIVES}/ledger")
server = serve_feed(url)
cert("read-only", "mirror", "--prefix", "acct/")
shutil.copytree("certs/mirror", "deployed")
Thread(target=consume, daemon=True).start()
must("put", "acct/1", 100)
until(lambda: keys, 30) or not_staged(f"the feed gives nothing: {failures}")

cert("read-only", "mirror", "--prefix", "acct/")
shutil.copy("certs/mirror/tls.key", "deployed")
if CONTROL:
    shutil.copy("certs/mirror/tls.crt", "deployed")
server.terminate()
server.wait()
serve_feed(url)
time.sleep(1)
shutil.copy("certs/mirror/tls.crt", "deployed")
must("put", "acct/2", 100)
until(lambda: b"acct/2" in keys or failures, 30)
end(int(b"acct/2" not in keys), f"the consumer has {sorted(keys)}, and its failures are {failures}")
