#!/usr/bin/env python3
"""Some accounts lie in ranges on n1 to n5, and n5 is down. One transaction sets each to 100, and also writes in another range,
which loses its majority just after the answer. Each account is then debited to 0. The machine of n4 is suspended for some
seconds, in which the other range comes back. When n4 resumes, its fellows are silent for a few seconds. Later they are restarted,
which leaves only n4 with a backlog, and n5 returns. No disk or memory has had any fault.

What must happen: n5 catches up, and has 0 in each account. What is acknowledged stays (docs/promises.md, 1 and the fault model).

What happens: n5 has 100, counts as a witness, and no alarm is raised. It has applied the debit first, and the older write over it.

Cause: `Checklist::stuck` (crates/protocol/src/check/list.rs) takes an exception that a list has no check of for one that its sender
has not applied. But `Checker::news` and `missed_by` (replica/checks.rs) make lists that are incomplete, and give them the
exceptions of the forgotten floors. So n4 believes that its fellows have applied the debit without the older write, and
`found_alone` leaves that write out of the block that has the debit. It comes in a later block. This needs cluster version 9.

The timing can miss, so one pass proves little. two-stragglers-undo-a-confirmed-debit-and-the-money-is-spent-again.py is surer.

With CONTROL=1, n4 is not suspended.
"""

import os
import signal
import struct
import subprocess
import time
from unittest.mock import patch

from machines import HERE, add, new_id, put
from small_cluster import CONTROL, Cluster, need, pb, play, puts, until

ACCOUNTS = [f"a{number}" for number in range(7)]
FELLOWS = "n1", "n2", "n3"
IS_SUSPENDED = not CONTROL


def found():
    """Returns the cluster, and the file that shifts the clocks of n4. Lazy syncs give the script time to freeze a node."""
    cluster = Cluster(7, flags=["--lazy-sync", "50ms"], zones="abcdefg")
    dials, library = cluster.folder / "dials", cluster.folder / "machine.so"
    dials.write_bytes(bytes(24))
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, f"{HERE}/machine.c"], check=True)
    cluster.kill("n4")
    with patch.dict(os.environ, LD_PRELOAD=str(library), MACHINE=str(dials)):
        cluster.start("n4", wait=False)
    cluster.must("init", "--replicas", 5, "--ranges", 1, "--split-at", "z")
    cluster.must("settings", "--autopilot", "paused")
    places = {*FELLOWS, "n4", "n5"}, {"n1", "n2", "n5", "n6", "n7"}
    for it, wanted in zip(cluster.must("status")["ranges"], places, strict=False):
        for old, new in zip(set(it["replicas"]) - wanted, wanted - set(it["replicas"]), strict=True):
            cluster.must("range", "move", it["id"], "--from", old, "--to", new)
    for account in ACCOUNTS[1:]:
        cluster.must("range", "split", account)
    return cluster, dials


def story():
    cluster, dials = found()

    def write_beside(keys, pause=0.0):
        cluster.commit("n1", puts({f"{key}/x": 1 for key in keys}))
        time.sleep(pause)

    def have_floors_passed():
        write_beside(ACCOUNTS)
        return cluster.count("n4", "floor_with_exceptions") >= len(ACCOUNTS)

    cluster.commit("n1", puts(dict.fromkeys([*ACCOUNTS, "z"], 1)))
    time.sleep(0.5)
    cluster.kill("n5", "n7")
    write_beside([*ACCOUNTS, "z"])
    time.sleep(11)

    funding = [*(put(key.encode(), b"100") for key in ACCOUNTS), add(b"z", -1)]
    cluster.commit("n1", pb.TransactRequest(id=new_id(b"z"), operations=funding))
    cluster.signal(signal.SIGSTOP, "n6")
    for key in map(str.encode, ACCOUNTS):
        cluster.commit("n1", pb.TransactRequest(id=new_id(key), operations=[add(key, -100)]))
    need(until(10, have_floors_passed, 0.01), "the other range has finished the transaction")
    time.sleep(0.8)
    cluster.signal(signal.SIGSTOP if IS_SUSPENDED else 0, "n4")
    suspended_at = time.monotonic_ns()
    for _ in range(25):
        write_beside(ACCOUNTS, 0.1)
    cluster.signal(signal.SIGCONT, "n6")
    back_at = time.monotonic()
    while busy := ACCOUNTS[int((time.monotonic() - back_at) / 0.1) :]:
        write_beside(busy, 0.03)
    time.sleep(1.5)

    cluster.signal(signal.SIGSTOP, *FELLOWS)
    if IS_SUSPENDED:
        with open(dials, "r+b") as file:
            file.write(struct.pack("qq", 0, suspended_at - time.monotonic_ns()))
    cluster.signal(signal.SIGCONT, "n4")
    time.sleep(4)
    cluster.signal(signal.SIGCONT, *FELLOWS)
    time.sleep(3)
    cluster.kill(*FELLOWS)
    cluster.start(*FELLOWS)
    cluster.start("n5")
    time.sleep(4)
    cluster.start("n7")

    check = until(30, lambda: (done := cluster.run("check")).returncode in (0, 9) and done)
    need(check, "the replicas cannot be compared")
    if check.returncode == 0:
        return True, "all replicas agree"
    return False, f"{check.stdout.count('is damaged')} debits are undone: {check.stdout.splitlines()[0]}"


play(story)
