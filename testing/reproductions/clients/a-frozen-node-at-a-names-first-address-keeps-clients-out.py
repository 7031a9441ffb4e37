#!/usr/bin/env python3
"""One name has the IP addresses of all three nodes, as a headless service or a round-robin record does. The node at the first
address freezes. Then an application of each kind starts with that name, and the command line reads a key.

What must happen: pausing a node costs only time (promise 13), and a client leaves a node that is silent (promises 35 and 96).

What happened: Java and Python pay. The command line, Rust and Go cannot connect for as long as that node is frozen.

Cause: a frozen process's kernel still accepts connections. `dialFirst` (clients/go/dial.go) and `first_to_connect`
(crates/access) take the first address whose TCP handshake ends, and begin with the same one at every dial.

CONTROL=1 freezes the node at the last address.
"""

import os
import select
import signal
import subprocess
import sys
import time

from client_drivers import drivers
from scene import CONTROL, FOLDER, end, eventually, spawn

if not os.environ.get("INSIDE"):
    subprocess.run(["unshare", "-mn", "true"], check=True)
    inside = subprocess.run(["unshare", "-mn", sys.executable, __file__], env=os.environ | {"INSIDE": "1"})
    sys.exit(inside.returncode)
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
IPS, NAME = [f"127.0.1.{number}" for number in (1, 2, 3)], "nodes.internal:7401"
commands = drivers(FOLDER)
(FOLDER / "hosts").write_text("127.0.0.1 localhost\n" + "".join(f"{ip} nodes.internal\n" for ip in IPS))
(FOLDER / "host.conf").write_text("multi on\n")
for file in "hosts", "host.conf":
    subprocess.run(["mount", "--bind", FOLDER / file, f"/etc/{file}"], check=True)
nodes = [
    spawn(
        *f"tessera serve --small --name n{at} --zone z{at} --data-dir {FOLDER}/n{at} --listen {ip}:7401".split(),
        stderr=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
    )
    for at, ip in enumerate(IPS)
]


def tessera(addresses, *words):
    return subprocess.run(["tessera", "--addr", addresses, *words], capture_output=True, text=True)


everyone = ",".join(f"{ip}:7401" for ip in IPS)
tessera(everyone, "init").returncode == 0 or end(2, "the cluster was not founded")
eventually(lambda: tessera(NAME, "put", "alice", "100").returncode == 0) or end(2, "the name does not work")
nodes[-1 if CONTROL else 0].send_signal(signal.SIGSTOP)
tessera(everyone, "get", "alice").returncode == 0 or end(2, "the other nodes do not serve")
applications = {
    name: spawn(*it, NAME, 10_000, stdin=-1, stdout=-1, text=True) for name, it in commands.items()
}
for application in applications.values():
    print("1 pay alice bob count -", file=application.stdin, flush=True)
until, read = time.monotonic() + 35, tessera(NAME, "get", "alice")
answers = {"command line": "committed" if read.returncode == 0 else read.stderr.strip()}
for name, application in applications.items():
    is_ready = select.select([application.stdout], [], [], max(0, until - time.monotonic()))[0]
    answers[name] = application.stdout.readline()[2:].strip() if is_ready else "has not connected in 35 s"
print(*(f"{name}: {answer}" for name, answer in answers.items()), sep="\n")
stuck = [name for name, answer in answers.items() if answer != "committed"]
end(1, f"these never leave the frozen node: {stuck}") if stuck else end(0, "all reached another node")
