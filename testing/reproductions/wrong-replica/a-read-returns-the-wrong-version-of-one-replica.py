#!/usr/bin/env python3
"""One bit is wrong in the version of a row on n1, behind its time, under valid checksums. All three nodes are up. A client
reads the row through n1, and writes if the version is still the same. Nobody else writes.

What must happen: the read has the right version, and the write commits. With one wrong replica "no answer is wrong"
(docs/promises.md, Fault model).

What happens: the read gives a version that no transaction ever had, and the write's guard fails.

The cause: `Fingerprint::with_row` (crates/protocol/src/check.rs) hashes only the time of a version. So the fellows second the
lone read. For the same reason a trial finds nothing, although scans see that the rows differ (W9).

CONTROL=1 flips no bit.
"""

import time

from small_cluster import CONTROL, Cluster, change_row, need, pb, play, puts

KEY, VALUE = b"a/alice", b"1000000"


def flip(cluster):
    for path in (cluster.folder / "n1").glob("current/store/rows-v*/*.sst"):
        for rest in path.read_bytes().split(KEY)[1:]:
            if VALUE in rest[:70]:
                last = rest[rest.index(VALUE) - 1]
                wrong = last if CONTROL else last ^ 16
                return change_row(path, KEY, bytes([last]) + VALUE, bytes([wrong]) + VALUE)
    return False


def story():
    cluster = Cluster(3, zones="abc")
    cluster.found({"": "n1 n2 n3"})
    cluster.open_accounts("n1", {KEY.decode(): VALUE})

    def version():
        answer = cluster.transact("n1", pb.TransactRequest(operations=[{"get": {"key": KEY}}]))
        return answer.results[0].entries[0].version

    right = version()
    cluster.stop("n1")
    need(flip(cluster), "cannot flip the bit")
    cluster.start("n1")
    time.sleep(3)
    read, write = version(), puts({KEY.decode(): 1})
    write.guards.add(key=KEY, version=read)
    told = cluster.settle("n1", write)
    return read == right, f"the version {right.hex()} is read as {read.hex()}, and the write gets {told}"


play(story)
