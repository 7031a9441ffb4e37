#!/usr/bin/env python3
"""An application's certificate is renewed file by file, and the copy stalls after `tls.crt`. Meanwhile the nodes are
restarted one at a time.

What must happen: the old certificate is still valid, so payments go on, as they do in Go, Python and Rust. "Certificates
can be replaced while the cluster serves" (53), the Java client keeps the others' promises (96), and a rolling restart shows
no error (43).

What happens: every new connection of the Java client fails with `decrypt_error`, and no payment works until `tls.key` comes.

Cause: `Certificates.current` in clients/java keeps the old files only if the new ones cannot be parsed. Netty's
`keyManager` does not check that the key belongs to the certificate, so a pair that does not fit replaces the good one.

CONTROL=1 copies both files. CLIENT=go plays the same with the Go client.
"""

import os
import shutil
import subprocess
import time

from client_drivers import drivers
from scene import FOLDER, spawn
from secure_cluster import SecureCluster
from small_cluster import CONTROL, need, play, until


def story():
    cluster = SecureCluster(3, zones="abc")
    cluster.found({"": "n1 n2 n3"})
    cluster.certify("read-write", "wallet", "--prefix", "acct/")
    folder = shutil.copytree(cluster.certs("wallet"), cluster.folder / "application")
    cluster.must("put", "acct/a", 100)
    application = spawn(
        *[
            *drivers(FOLDER)[os.environ.get("CLIENT", "java")],
            ",".join(map(cluster.address, cluster.ports)),
            10_000,
        ],
        env=os.environ | {"TESSERA_CERTS": str(folder)},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )

    def pay():
        print("1 pay acct/a acct/b acct/count -", file=application.stdin, flush=True)
        return application.stdout.readline()[2:].strip()

    need(pay() == "committed", "the first payment failed")
    cluster.certify("read-write", "wallet", "--prefix", "acct/")
    for name in ["tls.crt", "tls.key"] if CONTROL else ["tls.crt"]:
        shutil.copy(cluster.certs("wallet") / name, folder)
    for node in cluster.ports:
        cluster.stop(node)
        cluster.start(node)
        need(until(60, lambda node=node: cluster.is_ready(node)), f"{node} is not ready")
    time.sleep(2)
    failures = [answer for _ in range(2) if (answer := pay()) != "committed"]
    application.kill()
    return not failures, f"{len(failures)} of 2 payments failed {failures[-1:]}"


play(story)
