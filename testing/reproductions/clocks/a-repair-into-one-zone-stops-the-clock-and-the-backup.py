#!/usr/bin/env python3
"""Four nodes run in three zones, two of them in the first. Ranges have the usual three replicas, and a backup runs. The node of
the third zone dies, and the autopilot repairs its ranges into the first. Later the node of the second zone is away for a while.
All clocks are right, nothing was moved by hand, every range has its majority, and payments go on.

What must happen: the payments reach the archive, a capture whose deadline is past is declined, and an export at some time
lacks the payments that were first sent many seconds later (docs/promises.md, 7, 10 and 13).

What happens: the timestamps stand still from 3 s after the second node has gone. Nothing more is archived, and the capture gets
no verdict. Afterwards, an export at a time within the outage has all payments of the outage, however much later they were sent.

The cause: `Clock::regroup` in crates/protocol/src/clock.rs sets `can_be_outvoted` by counting the members of other zones, dead
and empty ones included. That others could hold a majority does not mean that this zone holds none, so it is adrift.

CONTROL=1 takes a node of the first zone away instead.
"""

import base64
import json
import time
from datetime import UTC, datetime

from small_cluster import CONTROL, Cluster, need, play, puts, until, verdict


def story():
    cluster, wrong = Cluster(4, zones="aabc"), []
    cluster.must("init", "--ranges", 1)
    cluster.must("settings", "--repair-after", "3s")
    cluster.commit("n1", puts({"acct/early": 1}))
    cluster.must("backup", "start", "--to", cluster.archive)
    cluster.kill("n4")

    def is_repaired():
        return all(set(it["replicas"]) == {"n1", "n2", "n3"} for it in cluster.must("status")["ranges"])

    need(until(60, is_repaired), "the autopilot repairs nothing")
    time.sleep(2)
    cluster.must("backup", "now")

    away = "n2" if CONTROL else "n3"
    cluster.kill(away)
    time.sleep(6)
    before = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(8)
    paid = cluster.transact("n1", puts({"acct/late": 1}))
    need(verdict(paid) == "COMMITTED", f"the payment gets {verdict(paid)}")
    lag = time.time() - int.from_bytes(paid.outcome.version[:8], "big") / 1e9
    print(f"the payment's timestamp is {lag:.1f} s old")

    capture = puts({"acct/captured": 1})
    capture.guards.add(before_unix_ms=int(time.time() * 1000) - 5000)
    if cluster.settle("n1", capture, seconds=3) != "GUARD_FAILED":
        wrong.append(f"a late capture gets {verdict(cluster.transact('n1', capture))}")
    if cluster.run("backup", "now", timeout=12).returncode:
        wrong.append("`backup now` does not succeed in 12 s")

    cluster.start(away)
    cluster.must("backup", "now")
    export = cluster.run("export", "--from", cluster.archive, "--at", before)
    keys = {base64.b64decode(json.loads(line).get("key", "")) for line in export.stdout.splitlines()}
    need(b"acct/early" in keys, f"the export fails: {export.stdout}{export.stderr}")
    if b"acct/late" in keys:
        wrong.append("an export has a payment that was first sent 8 s after its time")
    return not wrong, "; ".join(wrong) or "the time and the backup went on"


play(story)
