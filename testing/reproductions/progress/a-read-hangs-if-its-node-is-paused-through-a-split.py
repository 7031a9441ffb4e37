#!/usr/bin/env python3
"""A replica that is coordinating some scans is paused until a split of their range has ended, and then wakes.

What must happen: "during a change, a transaction is at worst delayed", and once the faults end "everything goes on by
itself" (promises 7 and 12). A read can always be run again, so each is answered soon after the node wakes.

What happens: some hang until the node's --request-timeout, and then end as UNAVAILABLE, while new reads are answered.
The script raises that timeout from 5 s only so that a slow split cannot hide the wait.

The cause: only the coordinator's own replica gives the results of a `local` share. A replica that falls behind says that
it will not (`Task::Unevaluated` in `fall_behind`, replica/steps/forget.rs). But `follow`, `succeed` and `close` in
replica/steps/reshape.rs drop the unapplied records of a retired generation without that word, and
`may_have_lost_results` in coordinator/answer.rs leaves local shares out.

CONTROL=1 pauses the node for 3 s with no split.
"""

import signal
import subprocess
import threading
import time

from small_cluster import CONTROL, Cluster, need, payment, pb, play, puts, until, verdict

READ = pb.TransactRequest(operations=[{"get": {"key": b"alice"}}, {"scan": {"start": b"z", "limit": 1}}])


def story() -> tuple[bool, str]:
    cluster = Cluster(6, ["--request-timeout", "20s"])
    cluster.found({"": "n1 n2 n3", "z": "n1 n2 n3"})
    cluster.commit("n1", puts({"alice": 100}))
    sent = [0.0] * 16

    def read(reader: int) -> None:
        while True:
            sent[reader] = time.monotonic()
            cluster.transact("n3", READ, 30)

    def pay() -> None:
        while True:
            cluster.transact("n1", payment("alice", "zoe", 0)[0])

    threading.Thread(target=pay, daemon=True).start()
    for reader in range(len(sent)):
        threading.Thread(target=read, args=[reader], daemon=True).start()
    for key in "yxwvutsrqp":
        time.sleep(0.5)
        cluster.signal(signal.SIGSTOP, "n3")
        if CONTROL:
            time.sleep(2)
        else:
            subprocess.run(
                ["tessera", "range", "split", key, "--addr", cluster.address("n1")],
                capture_output=True,
                check=True,
            )
        cluster.signal(signal.SIGCONT, "n3")
        woke = time.monotonic()
        need(
            until(8, lambda: verdict(cluster.transact("n3", READ, 1)) == "COMMITTED"),
            "the node does not come back",
        )
        if not until(6, lambda woke=woke: min(sent) > woke):
            return (
                False,
                f"{sum(at < woke for at in sent)} reads still hang 6 s after their node has answered a new one",
            )
    return True, "every read was answered soon after its node woke"


play(story)
