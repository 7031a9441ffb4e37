#!/usr/bin/env python3
"""A payment is made in a cluster whose clocks are right. The operator moves its rows to a new cluster as docs/backup.md says,
with `import --from-cluster` and `init --restore`. The clock of the machine that runs the import is 50 seconds slow. The
payer's application then sends the payment again under its id, as it does after a timeout or a restart.

What must happen: the id is refused as expired. "Lines have no outcomes, so all earlier request ids count as expired"
(docs/backup.md), "Older ids are refused as expired" (CHANGELOG.md), and "No clock, however wrong, causes a wrong answer"
(docs/promises.md, 10). Promises 19, 31 and 79.

What happens: the payment is made a second time, and no command has warned. For another payment that was made, `outcome`
says CANCELLED. With SLOW=3600 the import notes that the versions are ahead, and every id of the last hour can run again.

The cause is new in 0.9.0. `Import::finish` (crates/archive/src/import.rs) now seals its parts with `horizon: now`, by the
importing machine's clock alone. It was `now.max(at)`, where `at` is above every row's version, and the command refused
versions that were over a minute ahead of its clock. With TESSERA_OLD's command as IMPORTER, the id is refused.

CONTROL=1 leaves the clock right. FILE=1 imports an export of a backup instead.
"""

import os
import struct
import subprocess
from pathlib import Path

import small_cluster
from small_cluster import CONTROL, Cluster, need, payment, play, puts, verdict

SLOW = 0 if CONTROL else int(os.environ.get("SLOW", 50))


def story():
    old = Cluster(3, zones="abc")
    shim, dials, imported = old.folder / "machine.so", old.folder / "dials", f"file://{old.folder}/imported"
    source = Path(small_cluster.__file__).with_name("machine.c")
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", shim, source], check=True)
    dials.write_bytes(struct.pack("qqq", -SLOW * 10**9, 0, 0))
    old.must("init")
    old.commit("n1", puts({"acct/alice": 100, "acct/bob": 0}))
    (first, _), (second, second_id) = (payment("acct/alice", "acct/bob", 30) for _ in range(2))
    old.commit("n1", first)
    old.commit("n1", second)
    old.commit("n1", puts({"notice": "closed"}))

    words = ["--from-cluster", old.address("n1")]
    if os.environ.get("FILE"):
        old.must("backup", "start", "--to", old.archive)
        words = [old.folder / "rows"]
        words[0].write_bytes(subprocess.check_output(["tessera", "export", "--from", old.archive]))
    done = subprocess.run(
        [os.environ.get("IMPORTER", "tessera"), "import", *words, "--to", imported],
        env=os.environ | {"LD_PRELOAD": str(shim), "MACHINE": str(dials)},
        capture_output=True,
        text=True,
    )
    print(done.stderr + done.stdout, end="")
    if done.returncode and "clock" in done.stderr:
        return True, "the import was refused"
    need(done.returncode == 0, "the import has failed")
    old.kill(*old.processes)

    new = Cluster(3, zones="abc", archive=imported)
    new.must("init", "--restore", imported)
    new.commit("n1", puts({"notice": "open"}))
    need(new.get("n1", "acct/bob") == 60, "the rows were not imported")
    again, outcome = verdict(new.transact("n1", first)), new.outcome("n1", second_id, peek=False)
    balance = new.get("n1", "acct/bob")
    words = f"after two payments of 30, a resend gets {again}, the other's outcome is {outcome}, and Bob has {balance}"
    return balance == 60 and outcome != "CANCELLED", words


play(story)
