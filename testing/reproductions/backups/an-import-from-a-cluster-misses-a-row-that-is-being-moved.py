#!/usr/bin/env python3
"""An operator runs `tessera import --from-cluster`, and has overlooked one writer. That worker moves a job between two queues:
each of its transactions deletes the row in one range, and puts it in another. So the cluster always has exactly one such row.

What must happen: the command "stores nothing if a row has changed" (promise 86), and "fails if anything is written
meanwhile" (its help). Writers should be stopped first, and this is the check that they were.

What happens: some runs exit with 0, and their archive lacks the job. The cluster has never been in that state.

The cause: `read` (crates/tessera/src/import/cluster.rs) compares two readings of each range, and a row that comes and goes
between them leaves no version behind.

CONTROL=1 stops the writer first.
"""

import threading
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, rows_of, run
from tessera import Client, Transaction

QUEUES = [b"a/job", b"z/job"]
fleet = Fleet(3, flags=["--small"])
must(fleet.run("init", "--ranges", 32))
client, done = Client(fleet.addr), threading.Event()
client.transact(Transaction().put("acct/alice", "5").put(QUEUES[0], "pay bob"))


def work():
    source, target = QUEUES
    while not done.is_set():
        client.transact(Transaction().delete(source).put(target, "pay bob"))
        source, target = target, source


worker = threading.Thread(target=work, daemon=True)
worker.start()
if CONTROL:
    done.set()
    worker.join()
tries, last = 0, time.monotonic() + 20
while time.monotonic() < last:
    tries += 1
    url = f"file://{FOLDER}/archive-{tries}"
    if run("import", "--from-cluster", fleet.addr, "--to", url).returncode == 0:
        keys = sorted(rows_of(must(run("export", "--from", url))))
        if len(set(keys) & set(QUEUES)) != 1:
            done.set()
            end(1, f"import number {tries} has exited with 0, and has only the keys {keys}")
done.set()
end(0, f"each of {tries} imports was refused, or has the job")
