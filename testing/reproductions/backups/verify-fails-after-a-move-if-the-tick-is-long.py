#!/usr/bin/env python3
"""A healthy cluster ships to its archive every 30 s, to save requests. One range moves, as the autopilot may have it do at any
time. Until the next tick, `backup verify` fails and says that some ranges have not shipped, and `export` refuses to choose a time.

What must happen: `verify` fails on a problem, and "can run while the archive is written" (docs/backup.md; promise 117).

Cause: a range that moves is marked and shipped between ticks (`mark_resolved` in crates/protocol/src/replica/resolution.rs).
`RAGGED` (crates/archive/src/read/end.rs) is 5 s and `CATCHING_UP` (crates/tessera/src/backup/newest.rs) is 10 s, whatever the
tick. A fix: derive both from the archive's period, as the feed does.

CONTROL=1 moves nothing.
"""

import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, run

URL, TICK = f"file://{FOLDER}/archive", 30
fleet = Fleet(4, flags=["--small"])
must(fleet.run("init", "--ranges", 1, "--split-at", "m"))
must(fleet.run("settings", "--autopilot", "paused"))
must(fleet.run("backup", "start", "--to", URL, "--tick", f"{TICK}s", timeout=4 * TICK))
time.sleep((8 - time.time()) % TICK)
must(fleet.run("put", "alice", "paid"))
if not CONTROL:
    first = fleet.ranges()[0]
    (spare,) = set(fleet.ports) - set(first["replicas"])
    must(fleet.run("range", "move", first["id"], "--from", first["replicas"][0], "--to", spare))
time.sleep(2)
if not 8 < time.time() % TICK < 18:
    end(2, "the move took too long")
exported, verified = run("export", "--from", URL), run("backup", "verify", "--from", URL)
print(verified.stdout.strip())
codes = exported.returncode, verified.returncode
end(int(codes != (0, 0)), f"on a sound archive, `export` and `verify` end with {codes}")
