#!/usr/bin/env python3
"""For 15 s, a gateway before the bucket takes each upload of a large log whole, and never answers it. Then it is well again.

What must happen: a node sends the upload again after about the usual time, so the archive is whole within 75 s more.

What happened: an upload had 30 s for each 512 KiB, with no limit on silence. A log of 4 MB so stopped the backup for four minutes.

CONTROL=1 has a small log.
"""

import os
import subprocess
import time

from bucket import Bucket, Handler
from scene import CONTROL, FOLDER, Cluster, end, eventually
from tessera import Client, Transaction

PATIENCE_SECONDS = 75
swallowed, is_armed = [], False


class Gateway(Handler):
    def do_PUT(self):
        length = int(self.headers.get("Content-Length", 0))
        if not is_armed or length <= (20_000 if CONTROL else 2_000_000):
            return self.serve()
        swallowed.append(length)
        # Until the node hangs up.
        self.rfile.read(length + 1)
        self.close_connection = True


(FOLDER / "s3/backups").mkdir(parents=True)
Bucket(str(FOLDER / "s3"), rate=1e9).RequestHandlerClass = Gateway
cluster = Cluster(init=["--ranges", 1], serve=["--archives", "s3://backups"])
cluster.tessera("backup", "start", "--to", "s3://backups/ledger")
cluster.now()
is_armed = True
with Client(cluster.addresses) as client:
    for number in range(1 if CONTROL else 8):
        client.transact(Transaction().put(f"statement/{number}", os.urandom(100_000 if CONTROL else 500_000)))
eventually(lambda: swallowed, 30) or end(2, "no upload was large enough")
began = time.monotonic()
time.sleep(15)
is_armed = False
now = ["timeout", "5", "tessera", "--addr", cluster.addresses, "backup", "now"]
is_whole = eventually(lambda: subprocess.run(now, capture_output=True).returncode == 0, PATIENCE_SECONDS)
told = f"uploads of {swallowed} bytes got no answer, and after {time.monotonic() - began:.0f} s the archive"
end(0, f"{told} was whole") if is_whole else end(1, f"{told} still stands still")
