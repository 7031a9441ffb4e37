#!/usr/bin/env python3
"""`strict-restarts` is off, and n3 is down. n1 restarts at a new address, which the map gets, and every `--join` is corrected.
Alice spends her 100. n2 goes down, and later reboots on a snapshot from before the move, as n3 starts. n1 is up all the time,
and nothing is wrong with the network.

What must happen: a restarted replica waits for every fellow replica that is up (promise 7), so Alice has 0.

What happens: n2 and n3 look for n1 at its old address, and go on after a second. Alice has 100 again.

CONTROL=1 keeps n1's address. STRICT=1 keeps the shipped settings. AWAY is how many seconds n2 is down.
"""

import os
import shutil
import signal
import time

from fleet import CONTROL, DIR, found, must, not_staged, status, tessera, until, verdict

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
n1.kill()
n1.slot = 1 if CONTROL else 9
n1.start().await_ready() or not_staged("n1 does not come back")
until(lambda: n1.addr in str(status(via=[n2])), 20) or not_staged("the map lacks the address")
must("txn", "if alice >= 100", "add alice -100", "add bob 100", via=[n1])
n2.kill()
# The old bytes go back into the same files, as when a snapshot of the device is restored.
for folder, _, names in os.walk(n2.folder):
    for path in (f"{folder}/{name}" for name in names):
        if not os.path.exists(f"{DIR}/old{path[len(n2.folder) :]}"):
            os.remove(path)
shutil.copytree(f"{DIR}/old", n2.folder, dirs_exist_ok=True)
n2.lose_anchor()
time.sleep(float(os.environ.get("AWAY", 30)))
n2.start(), n3.start()
began = time.time()
read = until(lambda: (it := tessera("get", "alice", via=[n3], seconds=8))[0] == 0 and it[1], 25, 0.05)
took = time.time() - began
again = tessera("txn", "if alice >= 100", "add alice -100", "add carol 100", via=[n3], seconds=5)
time.sleep(8)
alarms = [line[:160] for line in tessera("status")[1].splitlines() if "ALARM" in line]
print("second spend:", again[1][:60], "; later:", [tessera("get", k, seconds=3)[1][:40] for k in ("bob", "carol")], alarms)
read or not_staged("no read is answered")
verdict(read != "0", f"after {took:.1f} s, Alice has {read}")
