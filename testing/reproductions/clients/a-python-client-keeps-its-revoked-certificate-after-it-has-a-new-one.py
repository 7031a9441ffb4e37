#!/usr/bin/env python3
"""An operator revokes an application's certificate as docs/security.md says: "Give the application a new name first, if it
must not stop." So the files in its folder are replaced by those of a new name, and then the old name is revoked.

What must happen: "a running process takes up the new files" (`tessera cert --help`), and "nothing needs a restart"
(docs/security.md). So its payments go on.

What happens: every call of the Python client is rejected with PERMISSION_DENIED, until the application makes a new client.

Cause: `Link._renew` in clients/python/src/tessera/_link.py reads the folder only for a link that is shunned. When the node
cuts the connection, gRPC connects again with the old certificate, and the node then refuses each call with its mark.
`Call._failed` in _call.py shuns no link for such a refusal. It could renew on PERMISSION_DENIED and UNAUTHENTICATED, and
send again if the files have changed. Only a link with a call in flight at the cut renews today.

CONTROL=1 makes a new client after the files are replaced.
"""

import os
import shutil
import subprocess
import time

from scene import CONTROL, FOLDER, end, eventually, spawn
from tessera import Client, Error, Transaction

os.chdir(FOLDER)
spawn(
    *["tessera", "dev", "--tls", "--nodes", "3", "--dir", "dev"],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
eventually(lambda: os.path.exists("dev/cluster.json")) or end(2, "the cluster did not start")


def give(name):
    subprocess.run(f"tessera cert read-write {name} --dir dev/certs --prefix acct/".split(), check=True)
    shutil.copytree(f"dev/certs/{name}", "application", dirs_exist_ok=True)


def failures(count):
    errors = []
    for number in range(count):
        try:
            client.transact(Transaction().add(f"acct/{number % 10}1", 1))
        except Error as error:
            errors.append(error)
        time.sleep(0.1)
    return errors


give("wallet")
client = Client("127.0.0.1:7401", certs="application")
failures(20) and end(2, "the first payments failed")
give("wallet-2")
if CONTROL:
    client = Client("127.0.0.1:7401", certs="application")
failures(100) and end(2, "payments failed before the revocation")
subprocess.run(["tessera", "cert", "revoke", "wallet", "--certs", "dev/certs/admin"], check=True)
time.sleep(2)
if errors := failures(200):
    end(1, f"{len(errors)} of 200 payments in 20 s failed, the last with: {errors[-1]}")
end(0, "the payments went on under the new name")
