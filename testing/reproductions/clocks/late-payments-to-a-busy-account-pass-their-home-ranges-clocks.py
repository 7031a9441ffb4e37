#!/usr/bin/env python3
"""Six nodes run in three zones. A merchant's account is on n1, n2 and n3, and its payers' accounts are on n4, n5 and n6. The wall
clocks of n1 and n2 are set back, and the four others stay right. Many payers then pay the merchant at once, with quiet adds.
Each call is first sent a second after its deadline, and its home key is the payer's account.

What must happen: none commits. "A deadline holds as long as every majority of the home key's replicas has a clock that is not
slow" (docs/promises.md, 10), and all three of those are right.

What happens: the payments that share a star commit. The same payment is refused if it is sent alone.

The cause: `Shares::star` (coordinator/shares.rs) cuts a spoke with one rider by `Body::part_in`, which leaves the deadlines to the
hub. So the home key's replicas never see them, and `deadline::objection` finds nothing.

CONTROL=1 makes the adds exact, so that they form no star.
"""

import json

from machines import CONTROL, Cluster, add, end, new_id, now_ms, pb, put, say, stamp_ms, time

PAYERS, SHOP = [b"payer/%02d" % number for number in range(16)], b"merchant"

with Cluster("abcabc", flags=["--small"], preload=True) as cluster:
    cluster.found("--ranges", 1, *(word for payer in PAYERS for word in ("--split-at", payer.decode())))
    cluster.command("settings", "--autopilot", "paused")
    places = [{"n1", "n2", "n3"}] + [{"n4", "n5", "n6"}] * len(PAYERS)
    for one, wanted in zip(json.loads(cluster.command("status", "--json"))["ranges"], places, strict=False):
        for old in set(one["replicas"]) - wanted:
            cluster.command(
                "range", "move", one["id"], "--from", old, "--to", f"n{(int(old[1]) + 2) % 6 + 1}"
            )
    node = cluster.nodes[0]
    for key in SHOP, *PAYERS:
        node.run(put(key, b"1000000"), id=new_id(key))
    for slow in cluster.nodes[:2]:
        slow.set(wall=-60)
    time.sleep(18)
    say(
        f"the timestamps are {now_ms() - stamp_ms(node.run(add(SHOP, 1), id=new_id(SHOP)).outcome)} ms behind"
    )

    sent, paid, limit = 0, 0, time.monotonic() + 12
    while not paid and time.monotonic() < limit:
        requests = [
            pb.TransactRequest(
                id=new_id(payer),
                guards=[pb.Guard(before_unix_ms=now_ms() - 1000)],
                operations=[add(payer, -1, quiet=not CONTROL), add(SHOP, 1, quiet=not CONTROL)],
            )
            for payer in PAYERS
        ]
        for call in [node.transact.future(request, timeout=10) for request in requests]:
            sent += 1
            paid += not call.exception() and call.result().outcome.verdict == pb.VERDICT_COMMITTED
    if paid:
        end(1, f"{paid} of {sent} payments that were first sent a second after their deadline committed")
    end(0, f"none of {sent} late payments committed")
