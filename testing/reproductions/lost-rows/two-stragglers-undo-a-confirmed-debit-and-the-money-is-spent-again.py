#!/usr/bin/env python3
"""Some accounts lie in ranges on n1 to n5, and n4 and n5 are down. One transaction sets each to 100, and also writes in another
range, whose node n6 pauses just after the answer. The accounts are then debited to 0, and a last transaction is left unfinished
in the same way, by a pause of n7. The machine of n3 is suspended for three seconds, in which both come back. Then n1 and n2 die,
n3 resumes but does not hear n6 at once, and n4 and n5 return. No disk or memory has had any fault.

What must happen: each account has 0, and a payment of 100 is declined (docs/promises.md, 1 and 2).

What happens: reads return 100, and the payment commits. n4 and n5 have applied the debit first, and the older write over it.

Cause: that of a-straggler-replays-an-old-write-over-a-confirmed-debit.py. `Checklist::stuck` (crates/protocol/src/check/list.rs)
misreads the incomplete lists of `Checker::news`, and so n3 leaves the older write out of the block that has the debit.

With FAULT=cut, n3 runs on, and what it sends to n1 and n2 is dropped instead. That is a race, which shows the bug in about half the runs.

With CONTROL=1, n3 is not suspended.
"""

import os
import signal
import struct
import subprocess
import time
from unittest.mock import patch

from groups import in_group
from machines import HERE, add, new_id, put
from small_cluster import CONTROL, Cluster, need, payment, pb, play, puts, until

ACCOUNTS = [f"a{number}" for number in range(7)]
IS_CUT = os.environ.get("FAULT") == "cut"
IS_SUSPENDED = not IS_CUT and not CONTROL
GROUPS = {"n3": 7003, "n6": 7006}


def found():
    """Returns the cluster, and the file that shifts the clocks of n3. Lazy syncs give the script time to pause a node."""
    cluster = Cluster(7, flags=["--lazy-sync", "50ms"], zones="abcdefg")
    dials, library, spawn = cluster.folder / "dials", cluster.folder / "machine.so", subprocess.Popen
    dials.write_bytes(bytes(24))
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, f"{HERE}/machine.c"], check=True)

    def restart(node, *prefix):
        cluster.kill(node)
        with patch(
            "subprocess.Popen",
            lambda words, **more: spawn([*in_group(GROUPS[node]), *prefix, *words], **more),
        ):
            cluster.start(node, wait=False)

    restart("n3", "env", f"LD_PRELOAD={library}", f"MACHINE={dials}")
    restart("n6")
    cluster.must("init", "--replicas", 5, "--ranges", 1, "--split-at", "y", "--split-at", "z")
    cluster.must("settings", "--autopilot", "paused")
    for it, fifth in zip(cluster.must("status")["ranges"], ["n3", "n6", "n7"], strict=False):
        wanted = {"n1", "n2", "n4", "n5", fifth}
        for old, new in zip(set(it["replicas"]) - wanted, wanted - set(it["replicas"]), strict=True):
            cluster.must("range", "move", it["id"], "--from", old, "--to", new)
    for account in ACCOUNTS[1:]:
        cluster.must("range", "split", account)
    return cluster, dials


def story():
    cluster, dials = found()

    def write(home, *operations):
        cluster.commit("n1", pb.TransactRequest(id=new_id(home), operations=operations))

    def write_beside(*others):
        cluster.commit("n1", puts({f"{key}/x": 1 for key in [*ACCOUNTS, *others]}))

    def have_floors_passed():
        write_beside()
        return cluster.count("n3", "floor_with_exceptions") >= len(ACCOUNTS)

    cluster.commit("n1", puts(dict.fromkeys([*ACCOUNTS, "y", "z"], 1)))
    time.sleep(0.5)
    cluster.kill("n4", "n5")
    write_beside("y", "z")
    time.sleep(11)

    write(b"y", *(put(key.encode(), b"100") for key in ACCOUNTS), add(b"y", -1))
    cluster.signal(signal.SIGSTOP, "n6")
    write(b"a0", *(add(key.encode(), -100) for key in ACCOUNTS))
    write_beside("z")
    cluster.signal(signal.SIGSTOP, "n7")
    need(until(10, have_floors_passed, 0.01), "the other ranges have finished the transactions")
    time.sleep(0.15 if IS_CUT else 0.45)
    cluster.signal(signal.SIGSTOP if IS_SUSPENDED else 0, "n3")
    suspended_at = time.monotonic_ns()
    links = [("n6", "n3"), *([("n3", "n1"), ("n3", "n2")] if IS_CUT else [])]
    rules = " ".join(f"meta skgid {GROUPS[one]} tcp dport {cluster.ports[to] + 1} drop;" for one, to in links)
    table = f"table ip story {{ chain out {{ type filter hook output priority 0; {rules} }}; }}"
    subprocess.run(["nft", table], check=True)
    cluster.signal(signal.SIGCONT, "n6")
    time.sleep(2.2)
    cluster.signal(signal.SIGCONT, "n7")
    time.sleep(0.8)

    cluster.kill("n1", "n2")
    if IS_SUSPENDED:
        with open(dials, "r+b") as file:
            file.write(struct.pack("qq", 0, suspended_at - time.monotonic_ns()))
    cluster.signal(signal.SIGCONT, "n3")
    time.sleep(3)
    subprocess.run(["nft", "delete table ip story"], check=True)
    cluster.start("n4", "n5")
    time.sleep(3)

    balances = {}
    for account in ACCOUNTS:
        balances[account] = cluster.get("n4", account)
        if balances[account] == 100:
            again = cluster.settle("n4", payment(account, f"{account}/payee", 100, quiet=False)[0], 5)
            return (
                False,
                f"{account} was debited to 0, is read as 100, and a second payment of 100 is {again}",
            )
    need(set(balances.values()) == {0}, f"the reads gave {balances}")
    return True, "every account has 0"


play(story)
