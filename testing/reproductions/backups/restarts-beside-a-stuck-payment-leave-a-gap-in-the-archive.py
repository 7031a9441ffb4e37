#!/usr/bin/env python3
"""A backup runs. One payment is in doubt, since its payee's nodes are frozen. Meanwhile the payer's range goes on committing
other writes, and its three nodes are killed and started a few times, so that each misses some writes once. Then the frozen
nodes wake. No disk is lost or short of room, and the archive is never away.

What must happen: a stuck transaction leaves no gap (docs/backup.md), and nor do crashes (docs/promises.md, promise 13). So
`backup verify` passes, and the feed gives every write that was confirmed.

What happens: the archive has a lasting gap, and the feed never gets past it. A restart drops a node's backlog, so each
straggler takes a copy. A copy ends the log's stretch at its last mark (`Note::Break` in crates/changelog/src/coverage.rs), and
no mark can pass the stuck payment (`mark_resolved` in crates/protocol/src/replica/resolution.rs). So no log counts as whole for that
time, although each write is in two of them. This is under "Others" in docs/known-issues.md, with only a simulator's script.

A fix: let a mark have exceptions, as a floor has. CONTROL=1 has the same kills with no payment in doubt.
"""

import base64
import json
import signal
import time

from small_cluster import CONTROL, FORGETTING, Cluster, need, payment, play, puts

NODES = ("n1", "n2", "n3")


def story():
    cluster = Cluster(8)
    cluster.found({"": "n1 n2 n3", "z": "n4 n5 n6"}, system="n1 n2 n3 n7 n8")
    cluster.commit("n1", puts({"acct/alice": 100, "z/shop": 0}))
    since = cluster.must("backup", "start", "--to", cluster.archive)["at"]
    if not CONTROL:
        request, id = payment("acct/alice", "z/shop", 1)
        cluster.leave_in_doubt(request, "n4", "n5", "n6")
        need(cluster.is_stuck("n2", id), "the payment is not in doubt")
    written = set()
    for absent in NODES:
        others = [node for node in NODES if node != absent]
        cluster.kill(absent)
        for key in (f"acct/ledger/{absent}/{n}" for n in range(10)):
            cluster.commit(others[0], puts({key: "paid"}))
            written.add(key)
        time.sleep(FORGETTING)
        cluster.kill(*others)
        cluster.start(*NODES)
        time.sleep(FORGETTING)
        print(absent, "has installed", cluster.count(absent, "copy_installed"), "copies")
    cluster.signal(signal.SIGCONT, "n4", "n5", "n6")
    time.sleep(FORGETTING)
    end = cluster.must("backup", "now", timeout=90)["at"]
    verified = cluster.run("backup", "verify", "--from", cluster.archive)
    print(verified.stdout, end="")
    feed = cluster.run("feed", "--from", cluster.archive, "--since", since, "--until", end, timeout=20)
    print(f"the feed ends with {feed.returncode}:", feed.stderr.strip()[-300:])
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
