#!/usr/bin/env python3
"""Five nodes run in three zones: three in the first, and one in each of the others. Every range has five replicas, and a
backup runs. The two lone nodes are killed. Later the three others are paused for two seconds, one after the other. All clocks
are right, every range has its majority, and payments go on in one of the two ranges.

What must happen: the payments reach the archive within a few ticks. Only a range without a majority, or with a stuck
transaction, holds back the newest restorable time (docs/promises.md, 13; docs/backup.md, When the archive is away).

What happens: the newest restorable time and the feed stand still from the pauses on, for as long as the two zones are away.

The cause: a pause of a second drops all samples of other clocks (`Clock::lapse` in crates/protocol/src/clock.rs), and no other
zone is there to give new ones. Without a median, `Clock::common_time` is `None`, so `ripe_time` (backup/ticks.rs) fences no
idle range any more. A restart in place of the pause does the same.

CONTROL=1 leaves the pauses out.
"""

import base64
import json
import signal
import time

from small_cluster import CONTROL, Cluster, need, play, puts, until


def story():
    cluster = Cluster(5, zones="aaabc")
    cluster.must("init", "--ranges", 1, "--split-at", "idle", "--replicas", 5)
    cluster.must("settings", "--autopilot", "paused")
    cluster.must("backup", "start", "--to", cluster.archive)

    def is_archived(key):
        cluster.commit("n3", puts({"acct/busy": 1}))
        export = cluster.run("export", "--from", cluster.archive, "--at", paid_at[key] + 1)
        lines = map(json.loads, export.stdout.splitlines() if export.returncode == 0 else [])
        return key.encode() in {base64.b64decode(line.get("key", "")) for line in lines}

    def pay(key):
        answer = until(10, lambda: getattr(cluster.transact("n3", puts({key: 1})), "outcome", None))
        paid_at[key] = int.from_bytes(need(answer, "a payment gets no verdict").version[:8], "big")

    paid_at = {}
    cluster.kill("n4", "n5")
    time.sleep(5)
    pay("acct/early")
    need(until(20, lambda: is_archived("acct/early"), 0.5), "nothing is archived even before the pauses")
    for node in () if CONTROL else ("n1", "n2", "n3"):
        cluster.signal(signal.SIGSTOP, node)
        time.sleep(2)
        cluster.signal(signal.SIGCONT, node)
        time.sleep(2)
    pay("acct/late")
    if until(25, lambda: is_archived("acct/late"), 0.5):
        return True, "the backup went on"
    return False, "a confirmed payment cannot be restored 25 s later, although every range has its majority"


play(story)
