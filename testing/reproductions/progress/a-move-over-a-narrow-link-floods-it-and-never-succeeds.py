#!/usr/bin/env python3
"""A range of 20 MB is moved to a node whose link carries 12 Mbit/s towards it, with a queue of 50 ms. That is enough to copy
it in 14 s. Twenty small payments a second go on meanwhile. All nodes are up, and all settings are the defaults.

What must happen: the range moves. A copy converges unless the writers outrun it (docs/internals, Epochs and moves).
"A copy ends as long as any source can read" (crates/protocol/src/replica/catch_up/source.rs).

What happens: the copy is given up and begun again every few seconds, and the link stays full. That goes on for minutes, or
until the flood has the learner taken for silent, and the move is turned back "because n4 did not answer".

The cause: `Window::room` (crates/protocol/src/replica/catch_up/window.rs) lets `--copy-rate` times the quickest round trip
be on its way, up to 4 MiB, which is seconds on this link. The source's echoes wait behind that, so by
`Liveness::unanswered_for` it counts as down although its pieces keep coming, and `CatchUp::tend_copy` (incoming.rs) leaves it
for another. The pieces of the copy that was left still fill the link, so the next one measures a long round trip, and begins
with the widest window.

A fix: count a source whose pieces arrive as present, and begin with a narrow window.

CONTROL=1 keeps the link, and sets `--copy-rate` to just under its rate.
"""

from concurrent.futures import ThreadPoolExecutor

from machines import CONTROL, Cluster, add, end, new_id, os, put, subprocess, time

MBIT, MB, SECONDS = int(os.environ.get("MBIT", 12)), 20, 180

with Cluster("abcc") as cluster:
    cluster.found("--ranges", 1, founders=3)
    cluster.command("settings", "--balance", "paused", *(["--copy-rate", MBIT * 100_000] if CONTROL else []))
    first, _, leaver, learner = cluster.nodes
    learner.start()
    keys = [b"ledger/%08d" % number for number in range(MB * 100)]
    list(ThreadPoolExecutor(8).map(lambda key: first.run(put(key, os.urandom(10_000)), id=new_id(key)), keys))
    time.sleep(10)
    learner.narrow(inward=MBIT)
    with open(f"{cluster.folder}/move.txt", "w+") as told:
        move = subprocess.Popen(
            cluster.words("range", "move", 1, "--from", leaver.name, "--to", learner.name),
            stdout=told,
            stderr=told,
        )
        began = time.monotonic()
        while move.poll() is None and time.monotonic() - began < SECONDS:
            first.run(add(b"ledger/total", 1), id=new_id(b"ledger/total"))
            time.sleep(0.05)
        code = move.poll()
        move.kill()
        told.seek(0)
        last_line = told.read().strip().splitlines()[-1]
    cost = f"the learner has received {learner.metrics()['peer_bytes_received_total'] / 1e6:.0f} MB and given up {learner.count('copy_abandoned')} copies"
    if code is None:
        end(1, f"after {SECONDS} s a move of {MB} MB has not ended, and {cost}: {last_line}")
    end(0 if code == 0 else 1 if "turned back" in last_line else 2, f"{last_line}; {cost}")
