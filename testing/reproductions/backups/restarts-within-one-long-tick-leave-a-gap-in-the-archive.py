#!/usr/bin/env python3
"""A backup runs with `--tick 60s`, which saves requests to the bucket. Within one tick the three nodes are killed and started
a few times, so that each misses some writes once. No transaction is stuck, no disk is lost or short of room, and the archive
is never away.

What must happen: crashes leave no gap (docs/promises.md, promise 13). So `backup verify` passes, and the feed gives every
write that was confirmed.

What happens: the archive has a lasting gap, and the feed stops at it, although each write is in two nodes' logs.

The cause: a restart drops a node's backlog, so each straggler takes a copy, which ends its log at the last mark. Marks are
rounded down to whole ticks (`mark_resolved` in crates/protocol/src/replica/resolution.rs), so each copy gives up all that was
logged since the tick began. `Draft::of` in crates/protocol/src/replica/catch_up/intact.rs would keep those times, but does so
only if the floors have exceptions.

CONTROL=1 has the same kills at the usual tick of one second.
"""

import base64
import json
import time

from small_cluster import CONTROL, FORGETTING, Cluster, need, play, puts

NODES = ("n1", "n2", "n3")
TICK = 1 if CONTROL else 60


def story():
    cluster = Cluster(3)
    cluster.found({"": "n1 n2 n3"})
    since = cluster.must("backup", "start", "--to", cluster.archive, "--tick", f"{TICK}s", timeout=150)["at"]
    if time.time() % TICK > 8:
        time.sleep(TICK + 3 - time.time() % TICK)
    written, tick = set(), time.time() // TICK
    for absent in NODES:
        others = [node for node in NODES if node != absent]
        for part in "before", "meanwhile":
            for key in (f"acct/ledger/{absent}/{part}/{n}" for n in range(5)):
                cluster.commit(others[0], puts({key: "paid"}))
                written.add(key)
            cluster.kill(absent)
        time.sleep(FORGETTING)
        cluster.kill(*others)
        cluster.start(*NODES)
        time.sleep(4)
        print(absent, "has installed", cluster.count(absent, "copy_installed"), "copies")
    need(CONTROL or time.time() // TICK == tick, "the restarts took longer than a tick")
    end = cluster.must("backup", "now", timeout=150)["at"]
    verified = cluster.run("backup", "verify", "--from", cluster.archive)
    print(verified.stdout, end="")
    feed = cluster.run("feed", "--from", cluster.archive, "--since", since, "--until", end, timeout=5)
    fed = {
        base64.b64decode(it["key"]).decode()
        for line in feed.stdout.splitlines()
        for it in json.loads(line).get("writes", ())
    }
    return (
        verified.returncode == 0 and written <= fed,
        f"`backup verify` ends with {verified.returncode}, and the feed has {len(written & fed)} of {len(written)} confirmed writes",
    )


play(story)
