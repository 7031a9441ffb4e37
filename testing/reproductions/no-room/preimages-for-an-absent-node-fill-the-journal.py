#!/usr/bin/env python3
"""Three nodes have 700 ranges and a disk quota of 64 MiB each, of which the rows take a few MB. n3 is killed. Payments go on,
and add to the same 64 balances in each range. Then they stop, and one small write is tried.

What must happen: it commits. A majority is up, and the others keep only a bounded backlog for a node that is away
(docs/promises.md, 7 and 11).

What happens: the journals of n1 and n2 fill their disks, and the write is refused until n3 is back.

The cause: each replica keeps 512 preimages for each absent fellow (`Preimages::missed`, crates/protocol/src/preimages.rs), and
`save_write_notes` (replica/secondhand.rs) repeats them after every checkpoint. That is some 35 KB for each range, and the journal
holds it two or three times. No budget of `fit_disk` covers them, and a node that is short of room does not drop them.

CONTROL=1 leaves n3 running.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from small_cluster import CONTROL, Cluster, RequestId, need, pb, play, puts, wire_id

RANGES, BALANCES, ROUNDS, SECONDS = 700, 64, 10, 100


def story():
    cluster = Cluster(3, flags=["--disk-quota", "64MiB"], zones="abc")
    cluster.must("init", "--ranges", RANGES, timeout=120)
    cluster.must("settings", "--autopilot", "paused")
    if not CONTROL:
        cluster.kill("n3")
    end = time.monotonic() + SECONDS

    def pay(number):
        account = f"acct/{number % RANGES * 10**8 // RANGES + 1:08}"
        keys = (f"{account}/balance/{it:08}".encode() for it in range(BALANCES))
        adds = [{"add": {"key": key, "delta": 1, "quiet": True}} for key in keys]
        request = pb.TransactRequest(id=wire_id(RequestId.new(account)), operations=adds)
        return time.monotonic() < end and cluster.settle("n1", request, end - time.monotonic()) == "COMMITTED"

    def megabytes(part):
        return sum(it.stat().st_size for it in (cluster.folder / "n1/current" / part).rglob("*")) >> 20

    with ThreadPoolExecutor(8) as pool:
        paid = sum(pool.map(pay, range(RANGES * ROUNDS)))
    need(paid > 3 * RANGES, f"only {paid} payments commit")
    time.sleep(15)
    answer = cluster.settle("n1", puts({"acct/1": 1}), 40)
    words = f"after {paid} payments, n1's journal has {megabytes('journal')} MiB and its store {megabytes('store')}"
    print(*(line[:150] for line in cluster.run("status").stdout.splitlines() if "full" in line), sep="\n")
    return answer == "COMMITTED", f"{words}, and a write to the idle cluster gets {answer or 'no verdict in 40 s'}"


play(story)
