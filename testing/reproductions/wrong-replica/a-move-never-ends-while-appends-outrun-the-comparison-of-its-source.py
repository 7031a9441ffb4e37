#!/usr/bin/env python3
"""Five nodes run in five zones, two of which are 20 ms away. A range of 30 MB takes 5,000 ledger rows a second, of 1 kB each,
under keys that rise with time. An operator raises the number of replicas to five. No node fails, and no link is narrow.

What must happen: the first new replica gets its vote, or its move is turned back. "Streaming a range while it takes 5,000
writes per second may never converge unless catch-up is bounded" (the brief). A copy converges under writes, and if the
writers outrun it, the move is turned back (docs/internals, Epochs and moves).

What happens: the copy is installed within seconds, and the learner keeps up with the writers. But the move stays at its
first step for as long as they write, and is never turned back. A split of the range is refused meanwhile.

The cause: a learner that has not copied a leaver has its source compared before it votes. `Vetting::pass`
(crates/protocol/src/replica/catch_up/vetting.rs) goes on to the end of the range, which includes all that is appended
meanwhile, though the learner has computed those rows by itself. `Comparer` (comparer.rs) has one page of 128 KiB under way
for the whole node, and each takes two round trips, so it is far slower than a copy. Each page renews `vetting_patience`.

A fix: compare only the keys that the copy had, or compare hashes of larger pages, or bound the whole time.

CONTROL=1 writes as much under keys that fall with time, and so lie behind the comparison.
"""

import itertools
import re
import threading

from machines import CONTROL, Cluster, Relay, end, new_id, os, pb, put, say, time

DELAY, ROWS, SECONDS = float(os.environ.get("DELAY_MS", 20)) / 1000, int(os.environ.get("ROWS", 5000)), 120
numbers, committed = itertools.count(), []


def batch():
    keys = [
        b"ledger/%09d" % (10**9 - 1 - number if CONTROL else number)
        for number in itertools.islice(numbers, 100)
    ]
    return pb.TransactRequest(id=new_id(keys[0]), operations=[put(key, os.urandom(50) * 20) for key in keys])


def append(node):
    began = time.monotonic()
    for turn in range((SECONDS + 30) * ROWS // 100):
        time.sleep(max(0, began + turn * 100 / ROWS - time.monotonic()))
        node.transact.future(batch(), timeout=10).add_done_callback(
            lambda call: call.exception() or committed.append(100)
        )


with Cluster("abcde") as cluster:
    first, distant = cluster.nodes[0], cluster.nodes[3:]
    relays = [Relay(node, DELAY) for node in distant]
    cluster.found("--ranges", 1, founders=3)
    cluster.command("settings", "--balance", "paused")
    for node in distant:
        node.start()
    for _ in range(300):
        request = batch()
        first.run(*request.operations, id=request.id)
    time.sleep(8)

    def holders():
        return re.search(r"\(the lowest\) +((?:n\d ?)+)", cluster.command("status"))[1].split()

    if holders() != ["n1", "n2", "n3"]:
        end(2, f"the range is on {holders()}")
    threading.Thread(target=append, args=(first,), daemon=True).start()
    cluster.command("settings", "--replicas", 5)
    began, copied_in = time.monotonic(), None
    while (waited := time.monotonic() - began) < SECONDS:
        time.sleep(2)
        if len(holders()) > 3 or any(node.count("move_turned_back") for node in cluster.nodes):
            end(
                0,
                f"the move ended after {waited:.0f} s, under {sum(committed) / (waited + 2):.0f} rows a second",
            )
    say(
        cluster.command("status"),
        cluster.command("range", "split", "ledger/000010000", check=False, seconds=10),
    )
    learner = max(distant, key=lambda node: node.count("page_compared"))
    figures = learner.metrics()
    if figures['replicas{condition="behind"}'] or figures['replicas{condition="unfilled"}']:
        end(2, "this machine is too slow for the learner to keep up")
    end(
        1,
        f"after {SECONDS} s of {sum(committed) / (time.monotonic() - began):.0f} rows a second, {learner.name} is current and has compared "
        f"{learner.count('page_compared')} pages, and its move is still at the first step",
    )
