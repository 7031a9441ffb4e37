#!/usr/bin/env python3
"""`strict-restarts` is off, and n3 is down. Alice spends her 100. The machines of n2 and n3 are then off for some seconds, so they
answer nothing. They boot together, n2 on an older snapshot. n1 is up all the time, and from their start on nothing is dropped.

What must happen: a restarted replica waits for every fellow replica that answers probes (promise 7), so Alice has 0.

What happens: n2 and n3 go on without n1 after a second. Alice spends her 100 again, and the ranges halt.

Cause: n1 answers on a connection of its own, and that is still in a dial from before the boot (crates/node/src/peers/outgoing.rs).
2.2 s pass between the last SYN of one dial and the first of the next, or 1.2 s from Linux 6.5 on (NEW_LINUX=1, which seldom shows it).

The script lets the machines come up just after such a SYN. CONTROL=1 starts the nodes 3.5 s after their network.
STRICT=1 keeps the shipped settings.
"""

import ctypes
import os
import shutil
import signal
import subprocess
import time

from fleet import CONTROL, DIR, found, mend_network, must, nft, not_staged, tessera, until, verdict

# A network of its own, however it was started, so that the setting below holds for nothing else.
CLONE_NEWNET = 0x40000000
if ctypes.CDLL(None).unshare(CLONE_NEWNET) or subprocess.call(["ip", "link", "set", "lo", "up"]):
    not_staged("cannot make a network namespace")
# As in Linux before 6.5, where a SYN is repeated after 1 s and 3 s.
if os.path.exists(setting := "/proc/sys/net/ipv4/tcp_syn_linear_timeouts") and not os.environ.get(
    "NEW_LINUX"
):
    with open(setting, "w") as file:
        file.write("0")
n1, n2, n3 = found("abc", "--ranges", 1)
if not os.environ.get("STRICT"):
    must("settings", "--strict-restarts", "false")
must("put", "alice", "100")
time.sleep(3)
n2.process.send_signal(signal.SIGSTOP)
time.sleep(0.2)
shutil.copytree(n2.folder, f"{DIR}/old")
n2.process.send_signal(signal.SIGCONT)
n3.kill()
must("txn", "if alice >= 100", "add alice -100", "add bob 100", via=[n1])
n2.kill()
# The old bytes go back into the same files, as when a snapshot of the device is restored.
for folder, _, names in os.walk(n2.folder):
    for path in (f"{folder}/{name}" for name in names):
        if not os.path.exists(f"{DIR}/old{path[len(n2.folder) :]}"):
            os.remove(path)
shutil.copytree(f"{DIR}/old", n2.folder, dirs_exist_ok=True)
n2.lose_anchor()
# Machines that are off answer nothing. Their nodes start as soon as their network is up.
nft("table ip story { chain in { type filter hook input priority 0; tcp dport { 11007, 11010 } drop; }; }")
time.sleep(4)


def dials():
    """The local ports of the connections to n2 that are being opened."""
    rows = [line.split() for line in open("/proc/net/tcp")]
    return {row[1] for row in rows if row[2].endswith(f":{11007:04X}") and row[3] == "02"}


earlier = dials()
until(lambda: dials() - earlier, 10, 0.005) or not_staged("n1 does not dial n2")
time.sleep(2.15 if os.environ.get("NEW_LINUX") else 1.2)
mend_network()
time.sleep(3.5 if CONTROL else 0)
n2.start(), n3.start()
began = time.time()
read = until(lambda: (it := tessera("get", "alice", via=[n3], seconds=8))[0] == 0 and it[1], 10, 0.05)
took = time.time() - began
again = tessera("txn", "if alice >= 100", "add alice -100", "add carol 100", via=[n3], seconds=5)
time.sleep(4)
alarms = [line[:160] for line in tessera("status")[1].splitlines() if "ALARM" in line]
print("second spend:", again[1][:12], "; alarms:", [alarm[:27] for alarm in alarms])
read or "halted" in str(alarms) or not_staged("no read is answered")
halted = "halted" in str(alarms)
verdict(
    read != "0" or halted,
    f"after {took:.1f} s, Alice has {read or None}" + halted * ", and the ranges have halted",
)
