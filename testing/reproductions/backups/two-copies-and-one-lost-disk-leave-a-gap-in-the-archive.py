#!/usr/bin/env python3
"""A backup runs at the usual tick. One payment is in doubt, so the payer's range ships nothing. Meanwhile its nodes are killed
and started, so that first n3 and then n1 misses some writes. Then n2 gets a new disk, and the payment is settled.

What must happen: crashes, a stuck transaction and the loss of a minority of disks leave no gap (docs/promises.md, promise 13).

What happens: the archive has a lasting gap, and the feed stops at it, although each write is in the log of n1 or of n3.

The cause: n3's log begins again at its copy. n1's copy ends its log at its forgotten floor (`Draft::of` in
crates/protocol/src/replica/catch_up/intact.rs), or with no payment in doubt at its last mark. Both lie before n1's death, and so
before n3's copy. The seconds between count only in the log of n2.

AWAY=1 has the archive away, in place of the payment in doubt. CONTROL=1 leaves n2 its disk.
"""

import base64
import json
import os
import shutil
import signal
import time

from small_cluster import CONTROL, FORGETTING, Cluster, need, payment, play, puts

AWAY = os.environ.get("AWAY")


def story():
    cluster, written = Cluster(8), set()
    cluster.found({"": "n1 n2 n3", "z": "n4 n5 n6"}, system="n1 n2 n3 n7 n8")
    cluster.commit("n1", puts({"acct/alice": 100, "z/shop": 0}))
    since = cluster.must("backup", "start", "--to", cluster.archive)["at"]
    if AWAY:
        os.rename(cluster.folder / "archive", cluster.folder / "away")
    else:
        request, id = payment("acct/alice", "z/shop", 1)
        cluster.leave_in_doubt(request, "n4", "n5", "n6")
        need(cluster.is_stuck("n2", id), "the payment is not in doubt")

    def write():
        for _ in range(10):
            cluster.commit("n2", puts({(key := f"acct/ledger/{len(written)}"): "paid"}))
            written.add(key)

    cluster.kill("n3")
    for killed, started in (["n1", "n2"], ["n2", "n3"]), (["n2", "n3"], ["n1", "n2", "n3"]):
        write()
        time.sleep(FORGETTING)
        write()
        cluster.kill(*killed)
        cluster.start(*started)
    time.sleep(FORGETTING)
    cluster.kill("n2")
    if not CONTROL:
        shutil.rmtree(cluster.folder / "n2")
    cluster.start("n2")
    time.sleep(3)
    if AWAY:
        os.rename(cluster.folder / "away", cluster.folder / "archive")
    cluster.signal(signal.SIGCONT, "n4", "n5", "n6")
    time.sleep(FORGETTING)

    end = cluster.must("backup", "now", timeout=90)["at"]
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
