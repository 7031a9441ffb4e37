#!/usr/bin/env python3
"""Six nodes run in three zones: three in the first, two in the second and one in the third. Every range has five replicas, and a
backup runs. A node of the second zone is drained and switched off, but not yet removed. Then the two lone nodes are killed. All
clocks are right, every range has its majority, no range was moved by hand, and payments go on.

What must happen: the payments reach the archive, a capture whose deadline is past is declined, and an export at some time
lacks the payments that were first sent many seconds later (docs/promises.md, 7, 10 and 13).

What happens: the timestamps stand still from 3 s after the kill. Nothing more is archived, and the capture gets no verdict.
Once the two are back, an export at a time within the outage has all payments of the outage, however much later they were sent.

The cause: `Clock::regroup` (crates/protocol/src/clock.rs) counts all members of other zones for `can_be_outvoted`, also those
that hold nothing. So the nodes of a zone that has the majority of every range are adrift.

CONTROL=1 removes the drained node.
"""

import base64
import json
import time
from datetime import UTC, datetime

from small_cluster import CONTROL, Cluster, need, play, puts, until, verdict


def story():
    cluster, wrong = Cluster(6, zones="aaabcb"), []
    cluster.must("init", "--ranges", 1, "--replicas", 5)
    cluster.commit("n1", puts({"acct/early": 1}))
    cluster.must("backup", "start", "--to", cluster.archive)
    cluster.must("node", "drain", "n6")
    if CONTROL:
        need(until(20, lambda: cluster.run("node", "remove", "n6").returncode == 0), "n6 is not removed")
    cluster.kill("n6")
    killed = ["n4", "n5"]
    cluster.kill(*killed)
    time.sleep(6)
    before = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(10)
    paid = cluster.transact("n1", puts({"acct/late": 1}))
    need(verdict(paid) == "COMMITTED", f"the payment gets {verdict(paid)}")
    lag = time.time() - int.from_bytes(paid.outcome.version[:8], "big") / 1e9
    print(f"the payment's timestamp is {lag:.1f} s old")

    capture = puts({"acct/captured": 1})
    capture.guards.add(before_unix_ms=int(time.time() * 1000) - 5000)
    if cluster.settle("n1", capture, seconds=3) != "GUARD_FAILED":
        wrong.append(f"a late capture gets {verdict(cluster.transact('n1', capture))}")
    if cluster.run("backup", "now", timeout=15).returncode:
        wrong.append("`backup now` does not succeed in 15 s")

    cluster.start(*killed)
    cluster.must("backup", "now")
    export = cluster.run("export", "--from", cluster.archive, "--at", before)
    keys = {base64.b64decode(json.loads(line).get("key", "")) for line in export.stdout.splitlines()}
    need(b"acct/early" in keys, f"the export fails: {export.stdout}{export.stderr}")
    if b"acct/late" in keys:
        wrong.append("an export has a payment that was first sent 10 s after its time")
    return not wrong, "; ".join(wrong) or "the time and the backup went on"


play(story)
