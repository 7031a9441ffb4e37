#!/usr/bin/env python3
"""n4 lacks one row, under valid checksums, as after a lost write. n5 and n6 have it, and all three are up. n4 coordinates a
write that also reads that row. n5 and n6 are killed while their results are on the way, and start again at once.

What must happen: the answer has the row, or the call ends as unknown. With one wrong replica "no answer is wrong"
(docs/promises.md, Fault model), and "a write returns only values that two replicas have sent" (docs/internals, W8).

What happens: the write commits, and says that the row does not exist.

The cause: `has_unseconded_values` (crates/protocol/src/coordinator/parts.rs) holds only for results with entries. So
`go_by_rulings` believes one replica's empty results, once another has said that it applied the same ruling.

CONTROL=1 leaves them running.
"""

import asyncio
import time

from far_nodes import Spread
from small_cluster import CONTROL, change_row, need, pb, play, puts

BALANCE, DELAY = 1_000_000, 0.08
# A replica is repaired after one use of its wrong row, so each try has a range of its own.
KEYS = [f"{letter}/alice" for letter in "abcd"]


class Resettable(Spread):
    writers = ()

    async def relay(self, reader, writer):
        self.loop, self.writers = asyncio.get_running_loop(), (*self.writers, writer)
        await super().relay(reader, writer)

    def reset(self):
        for writer in self.writers:
            self.loop.call_soon_threadsafe(writer.close)


def hide(cluster, key):
    """Turns the row's entry into a tombstone."""
    value = str(BALANCE).encode()
    for path in (cluster.folder / "n4").glob("current/store/rows-v*/*.sst"):
        for rest in path.read_bytes().split(key + b"\1")[1:]:
            if value in rest[:70]:
                row = rest[: rest.index(value) + len(value)]
                return change_row(path, key, key + b"\1" + row, key + b"\0" + row)
    return False


def story():
    cluster = Resettable(6, zones="abc")
    cluster.found(dict.fromkeys(["", *"bcd"], "n4 n5 n6"))
    cluster.open_accounts("n4", dict.fromkeys(KEYS, BALANCE))
    cluster.stop("n4")
    need(all(hide(cluster, key.encode()) for key in KEYS), "cannot hide the rows")
    cluster.start("n4")
    cluster.delay = DELAY
    time.sleep(3)
    absent = []
    for key in KEYS:
        cluster.commit("n4", puts({key[0] + "/other": 1}))
        time.sleep(3)
        request = puts({key[0] + "/statement": 1})
        request.operations.add(get={"key": key.encode()})
        call = cluster.begin("n4", "Store/Transact", request, pb.TransactResponse, 8)
        time.sleep(3.7 * DELAY)
        if not CONTROL:
            cluster.kill("n5", "n6")
            cluster.reset()
            cluster.start("n5", "n6")
        rows = call.code().name if call.exception() else [it.value for it in call.result().results[1].entries]
        print(key, rows)
        absent += [key] * (rows == [])
    return not absent, f"{len(absent)} of {len(KEYS)} committed writes say that a confirmed row is absent"


play(story)
