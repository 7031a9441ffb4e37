#!/usr/bin/env python3
"""n2 is being refilled on an empty disk when n3 dies. n2 is started on its former disk, and n1 restarts at a new address.

What must happen: n1 and that disk are a majority, so the range serves again, with every confirmed write.

CONTROL=1 keeps n1's address.
"""

import os
import shutil
import time

from fleet import CONTROL, DIR, address, found, must, not_staged, status, tessera, until, verdict

n1, n2, n3 = found("abc", "--ranges", 1)
for node in n1, n2, n3:
    node.join = [address(slot, 1) for slot in (1, 2, 3)]
for number in range(60):
    must("put", f"big{number}", os.urandom(50_000).hex())
must("settings", "--copy-rate", 100_000)
must("put", "alice", "100")
n2.kill()
for path in n2.folder, n2.anchors:
    os.rename(path, f"{path}.former")
n2.start()
until(lambda: "lost disk" in str(status(via=[n1])), 30) or not_staged("n2 is not replaced")
must("txn", "if alice >= 100", "add alice -100", "add bob 100", via=[n1])
time.sleep(float(os.environ.get("WAIT", 1)))
n3.kill(), n2.kill(), n1.kill()
for path in n2.folder, n2.anchors:
    shutil.rmtree(path)
    os.rename(f"{path}.former", path)
n1.slot = 1 if CONTROL else 9
n2.slot = 8 if os.environ.get("BOTH") else 2
if os.environ.get("BOTH"):
    n1.join = [address(8, 1)]
n2.start(), n1.start()
began = time.time()
def read(node):
    return until(lambda: (it := tessera("get", "alice", via=[node], seconds=5))[0] == 0 and it[1], 20)
first = read(n1)
took = time.time() - began
if not first:
    print(tessera("status")[1][-1200:])
    verdict(True, "the range stays down")
wrote = tessera("txn", "add bob 1", via=[n2], seconds=15)[0]
n3.start().await_ready()
seen = [first, read(n2), read(n3), wrote, tessera("get", "bob", via=[n3])[1]]
verdict(seen != ["0", "0", "0", 0, "101"], f"after {took:.1f} s: {seen}")
