#!/usr/bin/env python3
"""Five nodes run in three zones: three in the first, and one in each of the others. Every range has five replicas. The clock
source of one machine of the first zone runs half again as fast as it should. That machine is cut off from all others for 30 s,
and is sent payments meanwhile, which cannot commit. Once its links work again, it takes some more. Then a capture with five
seconds to spare is sent to a sound node.

What must happen: the capture commits. "No one machine, and with three zones no one zone, moves the cluster's time ahead by
more than 2 s", and what its source gains in three seconds. Only a cluster of two hosts is excused (docs/promises.md, 10).

What happens: the timestamps of all nodes jump ahead by most of what that machine has gained, and the capture is declined.

The cause: `can_be_outvoted` (`Clock::regroup` in crates/protocol/src/clock.rs) is false for every node of a zone that could
commit alone. So such a node is never adrift, even while it hears nobody, not even in its own zone.

CONTROL=1 puts two nodes in each of the first two zones.
"""

import threading

from machines import CONTROL, Cluster, add, end, new_id, now_ms, pb, say, shell, stamp_ms, time

with Cluster("bcbaa" if CONTROL else "bcaaa", preload=True) as cluster:
    cluster.found("--replicas", 5)
    sound, *_, fast = cluster.nodes
    for node in cluster.nodes:
        node.run(add(b"acct/bob", 1), id=new_id(b"acct/bob"))
    began = time.monotonic()

    def run_fast():
        while time.monotonic() < began + 40:
            gain = (time.monotonic() - began) / 2
            fast.set(wall=gain, monotonic=gain)
            time.sleep(0.005)

    clock = threading.Thread(target=run_fast, daemon=True)
    clock.start()
    hosts = "{ " + ", ".join(node.host for node in cluster.nodes[:-1]) + " }"
    shell(
        f"{fast.inside} nft 'table ip cut {{ chain in {{ type filter hook input priority 0; ip saddr {hosts} drop; }};"
        f" chain out {{ type filter hook output priority 0; ip daddr {hosts} drop; }}; }}'"
    )
    while time.monotonic() < began + 30:
        fast.call(add(b"acct/bob", 1), id=new_id(b"acct/bob"), seconds=0.5)
        time.sleep(0.05)
    shell(f"{fast.inside} nft delete table ip cut")
    while time.monotonic() < began + 38:
        for node in fast, sound:
            paid = node.run(add(b"acct/bob", 1), id=new_id(b"acct/bob"))
        time.sleep(0.05)
    lead = stamp_ms(paid.outcome) - now_ms()
    say(f"the sound node's timestamps lead by {lead} ms")
    guards = [pb.Guard(before_unix_ms=now_ms() + 5000)]
    capture = sound.run(add(b"acct/bob", 30), guards=guards, id=new_id(b"acct/bob"))
    clock.join()
    if capture.outcome.verdict != pb.VERDICT_COMMITTED or lead > 3500:
        end(1, f"one machine has put the timestamps {lead} ms ahead")
    end(0, "the capture committed")
