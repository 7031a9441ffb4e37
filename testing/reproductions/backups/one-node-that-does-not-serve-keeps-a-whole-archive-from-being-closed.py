#!/usr/bin/env python3
"""One node of three is cut off from its peers and restarted. The operator still reaches it. The other two serve and ship, and
`backup now` and `backup verify` succeed. The operator runs `tessera backup stop`, which is the first step of a restore.

What must happen: the archive has every write, so the command closes it, as it does when that node is down. Release 0.8.0 stops.

What happens: it is refused each time, since "the archive still lacks some writes", and advises to try again once `backup now`
has succeeded. That does not help. `--force` leaves the archive unclosed.

The cause: `wait_until_shipped` in crates/tessera/src/backup/restorable.rs believes each node's `unshipped_from`. A log learns what
is archived only from orders, and a node that takes no requests gives none (`Backup::on_timer` in crates/protocol/src/backup.rs).

CONTROL=1 leaves the node down.
"""

import time

from machines import CONTROL, Cluster, end, say

with Cluster("abc", ["--small"]) as cluster:
    url, (*sound, odd) = f"file://{cluster.folder}/archive", cluster.nodes
    for node in cluster.nodes:
        node.flags += ["--archives", url]
    cluster.found("--ranges", 1)
    cluster.command("backup", "start", "--to", url)
    cluster.command("put", "acct/alice", "100")
    time.sleep(2)
    odd.lose(100)
    odd.stop()
    if not CONTROL:
        odd.start()
    time.sleep(5)
    say(cluster.command("backup", "now", via=sound))
    say(cluster.command("backup", "verify", "--from", url, via=sound))
    said = cluster.command("backup", "stop", via=sound, check=False)
    if not said.endswith("[exit 0]"):
        say(cluster.command("backup", "stop", "--force", via=sound, check=False))
    end(int(not said.endswith("[exit 0]")), f"backup stop: {said}")
