#!/usr/bin/env python3
"""An export from a cluster that was restored without outcomes must have the rows that expire within the next hour.

A cluster is moved by `export --prefix`, an import and a restore, so it refuses ids until 61 minutes after the cut. That
time says nothing about rows. The export of its own backup must have a hold with ten minutes left, and a receipt with 90
days (promises 13 and 15).

With CONTROL=1 all keys are exported, with their outcomes.
"""

from faulty_cluster import FaultyCluster
from small_cluster import CONTROL, need, play
from tessera import Client, Scan


def story() -> tuple[bool, str]:
    old = FaultyCluster(3, "abc").init("--ranges", 1)
    old.must("backup", "start", "--to", old.archive)
    old.must("put", "acct/1/balance", "100")
    old.must("put", "acct/1/hold", "40", "--keep-for", "10m")
    old.must("put", "acct/1/receipt", "paid", "--keep-for", "90d")
    old.must("backup", "stop")
    new, rows = FaultyCluster(3, "abc"), old.folder / "rows.jsonl"
    imported, new.archive = f"{new.archive}/imported", f"{new.archive}/own"
    exported = old.try_to(
        "export", "--from", old.archive, *([] if CONTROL else ["--prefix", "acct/"]), "--out", rows
    )
    need(
        not exported.returncode and not new.try_to("import", rows, "--to", imported).returncode,
        "the rows are not moved",
    )
    new.init("--restore", imported).must("backup", "start", "--to", new.archive)
    has = need(new.export("--at", new.must("backup", "now")["at"]), "the export fails")
    served = {it.key.decode(): it.value for it in Client(new.addresses).scan(Scan.prefix("acct/"))}
    need(len(served) == 3, "the cluster does not serve all rows")
    return has == served, f"the cluster serves {list(served)}, and its export has {list(has)}"


play(story)
