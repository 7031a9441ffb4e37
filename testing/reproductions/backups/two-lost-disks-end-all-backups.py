#!/usr/bin/env python3
"""Two of a range's three disks are lost for good. The third replica is sound, and the system range keeps its majority.
The machines come back with new disks, and the operator gives the old ones up with `node disown --force`.

Unless the range can be recovered, the survivor's rows can never be read again, no later time of ANY key can be restored, and
the feed stands still. After "Lost ranges" in docs/disasters.md, its rows must be readable and `backup now` must succeed.

NO_DISOWN=1 leaves it to `range recover` to give the disks up.
"""

import json
import os
import shutil
import time

from backed_up import FOLDER, Fleet, end, must

# For so long the first command waits until the given-up nodes answer no client.
LEASES_S = 44
fleet = Fleet(6)


def run(line, seconds=30):
    done = fleet.run(*line.split(), timeout=seconds)
    print(f"$ tessera {line}: exit {done.returncode}: {done.stderr}{done.stdout}".strip())
    return done


must(run("init"))
must(run(f"backup start --to file://{FOLDER}/archive"))
must(run("put acct/00000001 100"))
*dead, survivor = sorted(fleet.ranges()[0]["replicas"])
for node in dead:
    fleet.processes[node].kill()
for node in dead:
    fleet.stop(node)
    shutil.rmtree(f"{FOLDER}/{node}")
    fleet.start(node)
time.sleep(6)
for node in [] if os.environ.get("NO_DISOWN") else dead:
    run(f"node disown {node} --force")
if run(f"range recover --lost {','.join(dead)} --report {FOLDER}/report.json", 30 + LEASES_S).returncode == 0:
    with open(f"{FOLDER}/report.json") as report:
        run(f"range recover --accept {json.load(report)['hash']}")
if run("put acct/99999999 1").returncode != 0:
    end(1, "the healthy ranges must still work")
balance = run("get acct/00000001")
readable = (balance.returncode, balance.stdout.strip()) == (0, "100")
backed_up = run("backup now", 20).returncode == 0
end(int(not (readable and backed_up)), f"readable: {readable}, backed up: {backed_up}")
