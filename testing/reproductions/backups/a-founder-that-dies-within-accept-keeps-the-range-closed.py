#!/usr/bin/env python3
"""A recovered range must serve with two of its three founders, if the third dies within `range recover --accept`.

One founder has loaded its rows, and dies while another still loads. The range must then serve by itself, or after the
steps of docs/disasters.md for a further lost disk (promise 7).

With CONTROL=1 the founder dies only after the command has ended.
"""

import time

from faulty_cluster import FaultyCluster
from small_cluster import CONTROL, need, play, puts, until

KEY, LIVING = "acct/1", ["n1", "n2", "n3", "n4", "n5"]


def story() -> tuple[bool, str]:
    cluster = FaultyCluster(7, "abc").init("--ranges", 1)

    def holds_the_map() -> bool:
        system = cluster.must("status")["ranges"][-1]
        return system["replicas"] == LIVING and not system["moving"]

    def loaders() -> list[str]:
        logs = {node: (cluster.folder / f"{node}.log").read_text() for node in LIVING}
        return [node for node, log in logs.items() if "loading rows for a restore" in log]

    cluster.must("settings", "--balance", "paused", "--repair-after", "5s")
    cluster.place(KEY, "n1 n6 n7")
    cluster.must("backup", "start", "--to", cluster.archive)
    cluster.commit("n1", puts({KEY: 1000}))
    cluster.must("backup", "now")
    cluster.kill("n6", "n7")
    report = need(cluster.give_up("n6,n7"), "there is no report")
    need(until(30, holds_the_map), "the map is not on the five that are left")
    cluster.spawn("range", "recover", "--accept", report["hash"])
    need(until(30, lambda: len(loaders()) == 3, 0.002), "three nodes do not load the range")
    slow, _, victim = loaders()
    if CONTROL:
        cluster.spawned[-1].wait()
    else:
        # The pause stands in for a longer load.
        cluster.freeze(slow)
        time.sleep(0.8)
    cluster.kill(victim)
    cluster.wake(slow)
    is_founded = until(25, lambda: "n6" not in cluster.range_at(KEY)["replicas"]) or cluster.accept(
        report, 30
    )
    need(is_founded, "the range is not founded")
    if cluster.read(slow, KEY, 20) == 1000:
        return True, "the range serves with two of its three founders"
    cluster.spawned[-1].kill()
    cluster.accept(cluster.give_up(f"n6,n7,{victim}", 70) or report, 15)
    balance = cluster.read(slow, KEY)
    return (
        balance == 1000,
        f"with two of its three founders up, and after the manual's steps, the range gives {balance}",
    )


play(story)
