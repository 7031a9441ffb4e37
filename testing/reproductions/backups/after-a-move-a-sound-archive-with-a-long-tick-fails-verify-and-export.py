#!/usr/bin/env python3
"""A backup runs with `--tick 30s`, and a range that takes writes is moved. There is no fault.

What must happen: `backup verify` passes on a sound archive that is being written, and `export` without `--at` gives the
newest cut (docs/backup.md). Release 0.8.0 does both on the same archive.

What happens: until the tick ends, `verify` fails as if a range were lost, and `export` is refused with the advice to "give up"
the later writes. `init --restore` chooses its time in the same way. The manual's drill ends at its `verify`.

The cause: a moving range ships up to the present, and the others only whole ticks (`mark_resolved` in
crates/protocol/src/replica/resolution.rs). But RAGGED in crates/archive/src/read/end.rs is 5 seconds, and CATCHING_UP in
crates/tessera/src/backup/newest.rs is 10, whatever the tick.

CONTROL=1 leaves the move out.
"""

import threading
import time

from small_cluster import CONTROL, Cluster, need, play, puts

TICK = 30


def story():
    cluster = Cluster(4)
    cluster.found({"": "n1 n2 n3", "z": "n1 n2 n3"})
    cluster.must("backup", "start", "--to", cluster.archive, "--tick", f"{TICK}s", timeout=90)
    if time.time() % TICK > 5:
        time.sleep(TICK - time.time() % TICK)
    tick = time.time() // TICK

    def write():
        while True:
            cluster.transact("n2", puts({"acct/alice": time.time()}))
            time.sleep(0.05)

    threading.Thread(target=write, daemon=True).start()
    time.sleep(10 - time.time() % TICK)
    if not CONTROL:
        cluster.must("range", "move", cluster.must("status")["ranges"][0]["id"], "--from", "n1", "--to", "n4")
    time.sleep(3)
    exported = cluster.run("export", "--from", cluster.archive)
    verified = cluster.run("backup", "verify", "--from", cluster.archive)
    print(exported.stderr, verified.stdout, sep="", end="")
    need(time.time() // TICK == tick, "the tick has ended too soon")
    return (
        exported.returncode == verified.returncode == 0,
        f"`export` ends with {exported.returncode}, and `backup verify` with {verified.returncode}",
    )


play(story)
