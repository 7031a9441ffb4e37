#!/usr/bin/env python3
"""Three nodes run in three zones. The clock source of one machine runs half again as fast as it should. That machine is cut off
from the others for 30 s, and is sent payments meanwhile, which cannot commit. Once its links work again, it takes some
more. Then a capture with five seconds to spare is sent to a sound node.

What must happen: the capture commits. "No one machine, and with three zones no one zone, moves the cluster's time ahead by
more than 2 s" (docs/promises.md, 10).

What happens: the timestamps of all nodes jump ahead by most of what that machine has gained, and the capture is declined.

The cause: a node keeps its peers' clocks, and the last timestamp that it has observed, as offsets from its monotonic clock
(crates/protocol/src/clock.rs). With no new samples all of those run fast, and the timestamp stays ahead when the samples come.

CONTROL=1 lets only that machine's wall clock run fast.
"""

import threading

from machines import CONTROL, Cluster, add, end, new_id, now_ms, pb, say, shell, stamp_ms, time

with Cluster("abc", preload=True) as cluster:
    cluster.found()
    sound, other, fast = cluster.nodes
    for node in cluster.nodes:
        node.run(add(b"acct/bob", 1), id=new_id(b"acct/bob"))
    began = time.monotonic()

    def run_fast():
        while time.monotonic() < began + 40:
            gain = (time.monotonic() - began) / 2
            fast.set(wall=gain, monotonic=0 if CONTROL else gain)
            time.sleep(0.005)

    clock = threading.Thread(target=run_fast, daemon=True)
    clock.start()
    hosts = f"{{ {sound.host}, {other.host} }}"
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
    if capture.outcome.verdict != pb.VERDICT_COMMITTED or lead > 2000:
        end(1, f"one machine has put the timestamps {lead} ms ahead")
    end(0, "the capture committed")
