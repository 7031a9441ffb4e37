#!/usr/bin/env python3
"""An operator revokes a busy application's certificate as docs/security.md says: "Give the application a new name first, if
it must not stop." Its folder gets the files of a new name, and two seconds later the old name is revoked. That is repeated.

What must happen: "a running process takes up the new files" (`tessera cert --help`), so all payments commit.

What happened: now and then some ended as Rejected, or as a lasting Unknown. The Go, Java and Rust clients show the new
certificate only on new connections. A node denied the requests that it read between hearing of the revocation and cutting
the connection, and these clients take PERMISSION_DENIED as final.

CLIENT is go, java or rust. CONTROL=1 revokes names that the application never had.
"""

import collections
import os
import shutil
import subprocess
import time

from client_drivers import drivers
from scene import FOLDER, background, spawn
from secure_cluster import SecureCluster
from small_cluster import CONTROL, need, play, until


def story():
    cluster = SecureCluster(3, zones="abc")
    cluster.must("init")
    folder, endings, errors = cluster.folder / "application", collections.Counter(), []

    def give(name):
        cluster.certify("read-write", name, "--prefix", "acct/")
        shutil.copytree(cluster.certs(name), folder, dirs_exist_ok=True)

    give("wallet-0")
    driver = drivers(FOLDER)[os.environ.get("CLIENT", "go")]
    command = [*driver, ",".join(map(cluster.address, cluster.ports)), 10_000]
    cluster.must("txn", *(f"put acct/{n}/a 1000000" for n in range(240)))

    def keep_paying(accounts):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        worker = spawn(*command, env=os.environ | {"TESSERA_CERTS": str(folder)}, **pipes)

        def pay(n):
            print(f"{n} pay acct/{n}/a acct/{n}/b acct/{n}/c -", file=worker.stdin, flush=True)

        for n in accounts:
            pay(n)
        for line in worker.stdout:
            n, ending, *_ = line.split()
            endings[ending] += 1
            if ending != "committed":
                errors.append(line.strip())
            pay(n)

    for first in range(6):
        background(keep_paying, range(first, 240, 6))
    need(until(60, lambda: endings["committed"] > 1000) and not errors, "payments fail before the fault")
    for turn in range(1, 61):
        give(f"wallet-{turn}")
        time.sleep(2)
        cluster.must("cert", "revoke", f"{'other' if CONTROL else 'wallet'}-{turn - 1}")
        time.sleep(0.3)
        if errors:
            break
    return not errors, f"after {turn} revocations: {dict(endings)} {errors[-1:]}"


play(story)
