#!/usr/bin/env python3
"""A cluster runs the newest release, goes back to the last one, rewrites its tables there, and is upgraded again.

The spares in `store/table-ends` are then put back as they were, which is how release 0.8.0 leaves them. So they are stale.
Meanwhile n1 loses its manifest, and so gives its new tables numbers that old spares have.
On n2 the end of a table goes bad, beside a stale spare.

What must happen: both releases serve every row, the replicas agree, and in the end each spare is the end of its own table.

TESSERA_OLD names the build of the last release. CONTROL=1 never goes back.
"""

import shutil
from pathlib import Path

from fleet import CONTROL, NEW, OLD, found, is_whole, must, not_staged, say, tessera, until, verdict

if not OLD:
    not_staged("TESSERA_OLD is not set")
OLD = NEW if CONTROL else OLD
nodes, rows = found("abc", "--ranges", 2, "--cluster-version", 9), {}


def files(node, pattern):
    return {path.stem: path for path in sorted(Path(node.folder, "current/store").glob(pattern))}


def spares(node):
    return {name: path.read_bytes() for name, path in files(node, "table-ends/*.end").items()}


def stale(node):
    tables = files(node, "rows-v2/*.sst")
    return [
        name
        for name, end in spares(node).items()
        if name not in tables or not tables[name].read_bytes().endswith(end)
    ]


def rewrite(label):
    """A purge compacts the tables."""
    for turn in range(3):
        for key in [f"acct/{number}" for number in range(10)] + [f"acct/{label}{turn}"]:
            rows[key] = f"{label}-{turn}-{key}"
            must("put", key, rows[key])
        if (code := tessera("purge", "--prefix", "acct/")[0]) not in (0, 10):
            not_staged(f"the purge ended with {code}")


def check(when):
    if not until(is_whole, 60):
        verdict(True, f"the cluster is not whole {when}: {tessera('status')[1]}")
    for node in nodes:
        if wrong := [key for key, value in rows.items() if tessera("get", key, via=[node]) != (0, value)]:
            verdict(True, f"{node.name} has wrong rows {when}: {wrong}")
    if (compared := tessera("check"))[0] != 0:
        verdict(True, f"the replicas differ {when}: {compared[1]}")
    say("all rows are right", when)


def roll(program, meanwhile=lambda node: None):
    for node in nodes:
        node.stop()
        meanwhile(node)
        node.program = program
        if not node.start().await_ready() or not until(lambda: tessera("check")[0] == 0, 60):
            verdict(True, f"{node.name} does not come back: {node.log()}")


def lose_the_manifest(node):
    if node is nodes[0]:
        for path in files(node, "rows-v2/MANIFEST-*").values():
            path.write_bytes(b"\xff" * path.stat().st_size)


def keep_the_spares(node):
    shutil.copytree(Path(node.folder, "current/store/table-ends"), f"{node.folder}.spares")


def mislead(node):
    if not CONTROL:
        shutil.rmtree(Path(node.folder, "current/store/table-ends"))
        shutil.move(f"{node.folder}.spares", Path(node.folder, "current/store/table-ends"))
    say(node.name, "has", len(stale(node)), "stale spares of", len(spares(node)))
    if CONTROL:
        return
    if not (old := stale(node)):
        not_staged("no table was rewritten")
    tables, folder = files(node, "rows-v2/*.sst"), Path(node.folder, "current/store/table-ends")
    if node is not nodes[2]:
        # Which numbers come again is a matter of chance, so all do.
        for name in tables.keys() - spares(node).keys():
            shutil.copy(folder / f"{old[0]}.end", folder / f"{name}.end")
    if node is nodes[1]:
        table = max(tables.values(), key=lambda path: path.stat().st_size)
        table.write_bytes(table.read_bytes()[:-64] + bytes(64))


def demand_fresh_spares(node):
    if left := stale(node):
        verdict(True, f"{node.name} keeps spares that are not the ends of its tables: {left}")


rewrite("first")
roll(OLD, keep_the_spares)
check("after the rollback")
roll(OLD, lose_the_manifest)
rewrite("back")
roll(OLD)
check("after the old release has compacted")
roll(NEW, mislead)
roll(NEW)
check("after the second upgrade")
roll(NEW, demand_fresh_spares)
rewrite("forward")
check("in the end")
verdict(False, "the spares did no harm, and are those of the tables again")
