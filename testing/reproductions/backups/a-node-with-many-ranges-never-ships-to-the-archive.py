#!/usr/bin/env python3
"""Three idle nodes hold 500 ranges. An operator wants a prompt feed, and starts a backup with `--tick 100ms`. Nothing
fails. RANGES=4500 TICK=1s shows the same at the default tick. A cluster may have 8,192 ranges, and a tick may be 1 ms.

What must happen: `tessera backup start` returns once there is a time to restore, or refuses. "Nodes ship their writes every
second" and the archive keeps up by itself (docs/backup.md, Start a backup; docs/promises.md, 13).

What happens: no slice and no base is ever written, the command waits for ever, and with 4,500 ranges each node uses most of a core.

The cause: `Ticks::fence_some` (crates/protocol/src/backup/ticks.rs) fences eight ranges and then pauses for `lazy_sync`,
2 ms, so it gets through fewer than 4,000 ranges a second on any machine. It works the bound out anew each time, and
`Replicas::fence_some` always begins at the first replica. So with each tick it starts over, the last ranges are never
fenced, and `Backup::on_timer` ships only after a pass that has ended.

A fix: keep a pass's bound until that pass has ended, or fence as many ranges in a turn as the tick needs.

CONTROL=1 sets a tick of five seconds.
"""

from machines import CONTROL, Cluster, add, end, new_id, os, say

RANGES, TICK = int(os.environ.get("RANGES", 500)), "5s" if CONTROL else os.environ.get("TICK", "100ms")
SECONDS = int(os.environ.get("WAIT", 60))

with Cluster("abc") as cluster:
    archive = f"{cluster.folder}/archive"
    os.mkdir(archive)
    for node in cluster.nodes:
        node.flags += ["--archives", f"file://{archive}"]
    cluster.found("--ranges", RANGES)
    node.run(add(b"acct/alice", 100), id=new_id(b"acct/alice"))
    told = cluster.command(
        "backup", "start", "--to", f"file://{archive}", "--tick", TICK, check=False, seconds=SECONDS
    ).splitlines()
    objects = [name for _, _, names in os.walk(archive) for name in names]
    say(told[0], *told[-2:], f"The archive has {len(objects)} objects.")
    if told[-1] == "[exit 124]":
        end(
            1,
            f"after {SECONDS} s there is no time to restore, and the archive lags by {node.metrics()['archive_lag_seconds']:.0f} s",
        )
    end(0 if told[-1] in ("[exit 0]", "[exit 2]", "[exit 3]", "[exit 4]") else 2, "the command has ended")
