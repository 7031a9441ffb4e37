#!/usr/bin/env python3
"""An application's key leaks. The operator revokes its name, and then puts a new name's files in its folder.

What must happen: "To renew one, replace its files. Nothing needs a restart" (docs/security.md, promise 53).

What happened: the Go, Java and Rust clients connect again between the two steps. A node lets a revoked name in only to deny it,
and neither side ever ends that connection. So every later call fails, until the application or the nodes restart.

With SLOW=1 the operator keeps the manual's order, and gives the new name first. One node is slow for a moment just before.
Rust then asks another, and leaves its handshake half done under the old name. It ends it at the next question.

CLIENTS lists the clients. CONTROL=1 gives the new name first, with no slow node.
"""

import itertools
import os
import shutil
import signal
import subprocess
import time

from client_drivers import drivers
from scene import FOLDER, spawn
from secure_cluster import SecureCluster
from small_cluster import CONTROL, need, play, until
from tessera import RequestId

SLOW = os.environ.get("SLOW") == "1"
# One in each range.
KEYS = [f"acct/{12_500_000 * n + 5:08}" for n in range(8)]


def story():
    cluster = SecureCluster(3, zones="abc")
    cluster.must("init")
    cluster.must("put", "acct/1", 100000)
    folder, commands = cluster.folder / "application", drivers(FOLDER)

    def give(name):
        cluster.certify("read-write", name, "--prefix", "acct/")
        shutil.copytree(cluster.certs(name), folder, dirs_exist_ok=True)

    def revoke(name):
        cluster.must("cert", "revoke", name)
        time.sleep(0.3)

    def ask(name, verb, uuid, payer="acct/1"):
        print(0, verb, payer, "acct/2 acct/3", uuid, file=clients[name].stdin, flush=True)
        return clients[name].stdout.readline().split(maxsplit=1)[1].strip()

    def question(name, key):
        return ask(name, "outcome", RequestId.new(key).uuid, key)

    def failures():
        uuids = {name: RequestId.new("acct/1").uuid for name in clients}
        ends = {(name, verb): ask(name, verb, uuids[name]) for name in clients for verb in ("pay", "outcome")}
        ends |= {(name, key): question(name, key) for name in clients for key in KEYS}
        return {call: end[-75:] for call, end in ends.items() if end not in ("committed", "cancelled")}

    give("first")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    addresses, env = (
        ",".join(map(cluster.address, cluster.ports)),
        os.environ | {"TESSERA_CERTS": str(folder)},
    )
    names = os.environ.get("CLIENTS", "go java python rust").split()
    clients = {name: spawn(*commands[name], addresses, 5000, env=env, **pipes) for name in names}
    need(not failures(), "calls fail before the fault")
    if SLOW or CONTROL:
        last = "first"
        for turn, node in enumerate(3 * list(cluster.ports)):
            # This breaks the connections, as a node's restart would.
            give(f"before-{turn}")
            revoke(last)
            if not CONTROL:
                cluster.signal(signal.SIGSTOP, node)
            for name, key in itertools.product(clients, KEYS):
                question(name, key)
            time.sleep(1)
            cluster.signal(signal.SIGCONT, node)
            give(last := f"after-{turn}")
            time.sleep(2)
            revoke(f"before-{turn}")
            if failures():
                break
    else:
        revoke("first")
        need(all((name, "pay") in failures() for name in clients), "the revoked name is still served")
        # The application keeps calling for a moment.
        until(3, lambda: not failures())
        give("second")
    until(int(os.environ.get("WAIT", 20)), lambda: not failures(), 1)
    left = failures()
    return (
        not left,
        f"in the end {len(left)} calls fail, of {sorted({name for name, _ in left})}: {set(left.values())}",
    )


play(story)
