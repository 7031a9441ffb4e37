#!/usr/bin/env python3
"""One of five nodes has lost its disk, runs on a new one, and is being drained. Another node dies. The first one's
removal is refused, since a range needs its earlier disk. docs/operations.md said to run `tessera node disown NAME --force`,
which "gives up the node's present disk first, and then an earlier one each time that it is repeated".

The repeat never reaches the earlier disk. The node joins again at once, its drain is forgotten, and it is given a vote in
the system range. The repeat forces that new disk out. So the system range, which had a majority, loses it for good, and
the map can never change again, although three of the five nodes are sound.

Promises 41 and 12, and that procedure.

Cause: `disown` and `addressee` (crates/tessera/src/alarms.rs) prefer the present member, and no option names an earlier
disk. `Draft::join` (crates/map/src/change/members.rs) keeps a drain only for a namesake that is still present.

The script plays the manual's present step, which names the earlier disk. With CONTROL=1 the node is stopped first, which the manual does not ask for.
"""

import os
import time

import tessera as kv
from fleet import CONTROL, found, must, nodes, not_staged, say, status, tessera, verdict

found("abcab", "--ranges", 1)
must("settings", "--copy-rate", "100KiB")  # In place of a large range.
survivor, leaver, victim = (nodes[name] for name in status()["ranges"][0]["replicas"])
with kv.Client(survivor.addr) as client:
    for number in range(20):
        client.put(f"acct/{number}/papers", os.urandom(1 << 20))
leaver.kill()
leaver.wipe()
leaver.start()
time.sleep(5)
tessera("node", "drain", leaver.name, seconds=8, via=[survivor])
victim.kill()
time.sleep(3)
code, text = tessera("node", "remove", leaver.name, via=[survivor])
if "no majority" not in text:
    not_staged(f"the removal was not refused for the earlier disk: {text}")
if CONTROL:
    leaver.stop()
for _ in range(5):
    say(*tessera("node", "disown", leaver.name, "--earlier", "--force", via=[survivor]))
    time.sleep(3)
    code, text = tessera("node", "remove", leaver.name, via=[survivor])
    if code != 4:
        break
change, _ = tessera("settings", "--moves-per-node", 7, via=[survivor])
verdict(
    code != 0 or change != 0, f"a change of the map ends with {change}, and the removal with {code}: {text}"
)
