#!/usr/bin/env python3
"""A name has the addresses of two of three nodes, at a round trip of 230 ms. The node at the first address freezes, and a new node
starts with `--join NAME:7402`.

What must happen: it joins through the other address (promises 13 and 41).

CONTROL=1 makes the round trip 150 ms. RTT sets it, in seconds. The delay is a TUN device in a network namespace of the script's own.
"""

import fcntl
import os
import queue
import signal
import struct
import subprocess
import sys
import threading
import time

from scene import CONTROL, FOLDER, end, eventually, spawn

if not os.environ.get("INSIDE"):
    inside = subprocess.run(["unshare", "-mn", sys.executable, __file__], env=os.environ | {"INSIDE": "1"})
    sys.exit(inside.returncode)
RTT = float(os.environ.get("RTT", 0.15 if CONTROL else 0.23))
try:
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"far", 0x1001))
except OSError as error:
    end(2, f"no TUN device: {error}")
for words in ["link set lo up", "link set far up", *(f"addr add 10.9.0.{n}/16 dev far" for n in (1, 2, 3, 7))]:
    subprocess.run(["ip", *words.split()], check=True)
held = queue.Queue()


def take():
    """10.9.1.N is 10.9.0.N at a distance. The swap leaves all checksums as they are."""
    while packet := bytearray(os.read(tun, 65536)):
        if packet[0] >> 4 == 4:
            packet[14], packet[18] = packet[18], packet[14]
            held.put((time.monotonic() + RTT / 2, packet))


def give():
    while True:
        due, packet = held.get()
        time.sleep(max(0, due - time.monotonic()))
        os.write(tun, packet)


for work in take, give:
    threading.Thread(target=work, daemon=True).start()
(FOLDER / "hosts").write_text("127.0.0.1 localhost\n10.9.1.1 nodes.internal\n10.9.1.2 nodes.internal\n")
(FOLDER / "host.conf").write_text("multi on\n")
for file in "hosts", "host.conf":
    subprocess.run(["mount", "--bind", FOLDER / file, f"/etc/{file}"], check=True)


def serve(n, *more):
    words = f"tessera serve --small --insecure --name n{n} --zone z{n % 3} --data-dir {FOLDER}/n{n} --listen 10.9.0.{n}:7401"
    return spawn(*words.split(), *more, stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL)


def works(addresses, *words):
    return subprocess.run(["tessera", "--addr", addresses, *words], capture_output=True).returncode == 0


nodes, everyone = [serve(n) for n in (1, 2, 3)], "10.9.0.3:7401,10.9.0.2:7401,10.9.0.1:7401"
works(everyone, "init") or end(2, "the cluster was not founded")
eventually(lambda: works(everyone, "put", "alice", "100")) or end(2, "the cluster does not serve")
nodes[int(os.environ.get("FROZEN", 0))].send_signal(signal.SIGSTOP)
works(everyone, "get", "alice") or end(2, "the other nodes do not serve")
serve(7, "--join", "nodes.internal:7402")
began = time.monotonic()
joined = eventually(lambda: works("10.9.0.7:7401", "get", "alice"), 45)
end(0 if joined else 1, f"the node has {'' if joined else 'not '}joined after {time.monotonic() - began:.0f} s")
