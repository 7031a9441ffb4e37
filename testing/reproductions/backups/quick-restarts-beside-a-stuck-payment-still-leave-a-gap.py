#!/usr/bin/env python3
"""A backup runs. One payment is in doubt, since its payee's nodes are frozen, while the payer's range goes on committing other
writes. Each of that range's three nodes is down once, and takes a copy. n2 goes down just after n1 is back, and the frozen nodes
wake while n3 is down. No disk is lost or short of room, and the archive is never away. Yet it has a lasting gap, and the feed
ends there. The writes in the gap are in the logs of both n2 and n3.

What must happen: a stuck transaction leaves no gap, and nor do crashes (docs/backup.md; promises 72 and 85).

Cause: `Draft::of` (crates/protocol/src/replica/catch_up/intact.rs) keeps one time for each copy. n3's copy has the payment, so all
that n3 has logged since that began counts for nothing. n2's log counts only up to its forgotten floor, which trails its writes,
and so does not reach the start of n1's. A fix: let a straggler log the effects of its exceptions that come with a copy.

CONTROL=1 has the same kills with no payment in doubt. NO_BACKLOG=1 also deletes the backlogs, as a power cut may, so that the
nodes must take copies.
"""

import base64
import itertools
import json
import os
import shutil
import signal
import time

from small_cluster import CONTROL, Cluster, need, payment, play, puts, until

NODES = ("n1", "n2", "n3")
NO_BACKLOG = os.environ.get("NO_BACKLOG")


def has_caught_up(cluster, node):
    return cluster.count(node, "copy_installed") or cluster.count(node, "block_replayed")


def story():
    cluster = Cluster(8)
    cluster.found({"": "n1 n2 n3", "z": "n4 n5 n6"}, system="n1 n2 n3 n7 n8")
    cluster.commit("n1", puts({"acct/alice": 100, "z/shop": 0}))
    since = cluster.must("backup", "start", "--to", cluster.archive)["at"]
    if not CONTROL:
        request, id = payment("acct/alice", "z/shop", 1)
        cluster.leave_in_doubt(request, "n4", "n5", "n6")
        need(cluster.is_stuck("n2", id), "the payment is not in doubt")
    written, keys, copies = set(), (f"acct/ledger/{n}" for n in itertools.count()), []
    for absent in NODES:
        others = [node for node in NODES if node != absent]
        cluster.kill(absent)
        if absent == "n3":
            cluster.signal(signal.SIGCONT, "n4", "n5", "n6")
        deadline = time.time() + 7
        while time.time() < deadline:
            cluster.commit(others[0], puts({(key := next(keys)): "paid"}))
            written.add(key)
            time.sleep(0.02)
        cluster.kill(*others)
        for node in NODES if NO_BACKLOG else ():
            shutil.rmtree(next((cluster.folder / node).rglob("backlog")))
        cluster.start(*NODES)
        copies.append(until(3, lambda absent=absent: has_caught_up(cluster, absent), 0.02))
        time.sleep(0.1 if absent == "n1" else 3)
    end = cluster.must("backup", "now", timeout=90)["at"]
    verified = cluster.run("backup", "verify", "--from", cluster.archive)
    print(verified.stdout, end="")
    feed = cluster.run(
        "feed", "--from", cluster.archive, "--since", since, "--until", end, "--acknowledge", end
    )
    fed = {
        base64.b64decode(it["key"]).decode()
        for line in feed.stdout.splitlines()
        for it in json.loads(line).get("writes", ())
    }
    is_whole = verified.returncode == 0 and written <= fed
    need(all(copies) or not is_whole, f"not all nodes had to catch up: {copies}")
    return (
        is_whole,
        f"`backup verify` ends with {verified.returncode}, and the archive lacks {len(written - fed)} of {len(written)} confirmed writes",
    )


play(story)
