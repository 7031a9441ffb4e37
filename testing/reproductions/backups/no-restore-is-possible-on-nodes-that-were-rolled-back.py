#!/usr/bin/env python3
"""A cluster of 0.8.0 has a backup. The operator upgrades the command, which is step 1 of CHANGELOG.md. The nodes are still
on 0.8.0, or have been rolled back to it. A restore, or the drill of docs/backup.md, is then run on spare nodes of that release.

What must happen: the archive is restored, at least by what the refusal says to do. Until `finalize` "you can go back"
(docs/operations.md), and a restore founds a cluster on any cut (promises 62, 78 and 118).

What happens: "n11 does not speak cluster version 9; upgrade it, or give --cluster-version 8", and with that flag, "the argument
'--restore <URL>' cannot be used with '--cluster-version <V>'". So every restore by the new command is a finalized upgrade.
The old command still works, but nothing says so, and it has the restore bugs that this release has fixed.

The cause: `conflicts_with = "cluster_version"` in crates/tessera/src/restore.rs dates from when only version 8 could restore.

TESSERA_OLD names the build of the last release. CONTROL=1 runs the spare nodes on this release.
"""

from fleet import CONTROL, DIR, NEW, OLD, Node, address, found, must, not_staged, say, tessera, verdict

if not OLD:
    not_staged("TESSERA_OLD is not set")
archive = f"file://{DIR}/archive"
flags = ["--archives", archive]
lost = found("abc", program=OLD, flags=flags)
must("put", "acct/alice", 100)
must("backup", "start", "--to", archive)
must("backup", "stop")
for node in lost:
    node.kill()

spares = [Node(number, zone, NEW if CONTROL else OLD, flags) for number, zone in enumerate("abc", 11)]
for node in spares:
    node.join = [address(other.slot, 1) for other in spares]
    node.start()
for more in [], ["--cluster-version", 9]:
    code, text = tessera("init", "--restore", archive, *more)
    say(code, text)
    if code == 0:
        verdict(must("get", "acct/alice") != "100", "the archive was restored")
verdict(True, "the restore is refused, and so is what the refusal advises")
