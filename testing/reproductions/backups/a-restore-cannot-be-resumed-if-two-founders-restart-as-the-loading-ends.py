#!/usr/bin/env python3
"""Three nodes load an archive for `tessera init --restore`. Just as all have finished, two of them are killed, and are started
again on the same folders. No disk is lost, and no machine reboots. The operator runs the same command again.

What must happen: "an interrupted restore can be resumed" (promise 78), and a kill "never needs an operator's word about a
disk" (promise 107).

What happens: the first founder takes a map that names two processes which no longer exist. No range ever has a majority, and
each further run of the command exits with 5. `status` says that the two nodes run on empty folders, and tells the operator to
start them on their own, which they are.

The cause: a candidate's token lives only in its process. `Founding::found` (crates/tessera/src/founding.rs) gives the map to
the first founder, for good, before any other has stored its token or the map. `Restore::founded_earlier`
(crates/tessera/src/restore.rs) then takes that one member for a founded cluster. A plain `init` founds in the same way.

The kills must win a race, so there are several tries. CONTROL=1 kills the nodes once the command has ended.
"""

import json
import subprocess

from backed_up import CONTROL, FOLDER, Fleet, end, must, run, spawn

URL, TRIES = f"file://{FOLDER}/archive", 4
RESTORE = ["init", "--restore", URL, "--ranges", 1, "--timeout", "20s"]
with open(f"{FOLDER}/rows", "w") as rows:
    print(json.dumps({"key": "YQ==", "value": "NQ=="}), file=rows)
must(run("import", f"{FOLDER}/rows", "--to", URL))

for number in range(TRIES):
    fleet = Fleet(3, prefix=f"try{number}n", flags=["--small"])
    victims = list(fleet.ports)[1:]
    command = spawn(["tessera", *RESTORE, "--addr", fleet.addr], stderr=subprocess.PIPE, text=True)
    if not any(line.startswith("loaded 3 of 3") for line in command.stderr):
        end(2, "the nodes did not load the archive")
    if CONTROL:
        command.wait()
    for name in victims:
        fleet.processes[name].kill()
    for name in victims:
        fleet.stop(name)
        fleet.start(name)
    command.communicate()
    again = fleet.run(*RESTORE)
    if again.returncode != 0:
        print(again.stderr[-400:], fleet.run("status").stdout, sep="\n")
        end(1, f"the restore ended with {command.returncode}, and its second run with {again.returncode}")
    if must(fleet.run("get", "a")).strip() != "5":
        end(1, "the restored cluster lacks the row")
    for name in fleet.ports:
        fleet.stop(name)
end(0, f"all {TRIES} restores were resumed")
