#!/usr/bin/env python3
"""The archive is a folder that three machines share. Each node has a mount namespace of its own, as its machine.

STORY=again (the default): the backup runs. The share is unmounted on n1, which says that it cannot write, and the
other two ship for it. The operator runs the same `backup start` again, which checks that every node reaches the
archive. That is refused: "the cluster was not changed".
STORY=first: the very first `backup start` is refused, since nobody had mounted the share on n1. The operator mounts
it, and the backup starts. Later the share is unmounted on n1 for a while, and the operator does nothing at all.

In both, the refused command has left a second archive beneath n1's mount point. n1 ships its slices there, to its own
disk, and tells the others that they are archived, so nobody ships them to the share. `status` shows no fault, and
`backup now` prints a time. The share has none of those writes, even after it is mounted again.

What must happen: the time that `backup now` prints can be exported, with all that was answered before (promise 69).
Writes made while the archive is away are shipped when it is back (72). A refused command changes nothing (36).

Cause: `ArchiveAccess::probe` (crates/node/src/shipping/access.rs) has the first member call `Archive::create`, which
makes the folder and an ARCHIVE label with the cluster's id, and nothing takes those back when the check fails.
`Archive::check_mounted` (crates/archive/src/write.rs) and `ArchiveAccess::open` take any such label for the share.
A fix: give each label a random id, keep that in the map, and have nodes compare it before and after they store.

CONTROL=1 leaves the refused command out. The share is unmounted for just as long.
"""

import os
import subprocess
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, rows_of, run
from tessera import Client

STORY, SHARE, MOUNT = os.environ.get("STORY", "again"), f"{FOLDER}/share", f"{FOLDER}/mnt"
URL, ON_THE_SHARE = f"file://{MOUNT}/archive", f"file://{SHARE}/archive"
os.mkdir(SHARE), os.mkdir(MOUNT)
fleet = Fleet(3, flags=["--small"], wrap=lambda name: ["unshare", "--mount"])
must(fleet.run("init", "--ranges", 16))
client, written = Client(fleet.addr.split(",")), []


def on(name, *command):
    if subprocess.run(
        ["nsenter", "--mount", "--target", str(fleet.processes[name].pid), *command]
    ).returncode:
        end(2, f"{command} failed")


def start_in_vain():
    if not CONTROL:
        refused = fleet.run("backup", "start", "--to", URL)
        print(f"`backup start` ended with {refused.returncode}: {refused.stderr.strip()}")


def write(seconds):
    for _ in range(seconds):
        for place in range(16):
            written.append(b"acct/%08d" % (place * 6_250_000 + len(written)))
            client.put(written[-1], "paid")
        time.sleep(1)


for name in ("n2", "n3"):
    on(name, "mount", "--bind", SHARE, MOUNT)
if STORY == "first":
    start_in_vain()
on("n1", "mount", "--bind", SHARE, MOUNT)
must(fleet.run("backup", "start", "--to", URL))
write(2)
on("n1", "umount", "--lazy", MOUNT)
write(4)
if STORY == "again":
    start_in_vain()
write(6)
print(
    "status, while n1 has no mount:",
    fleet.run("status").stdout.partition("ARCHIVE\n")[2].partition("\n\n")[0],
)
cuts = [(fleet.now(), list(written))]
on("n1", "mount", "--bind", SHARE, MOUNT)
write(10)
cuts.append((fleet.now(), list(written)))
print(
    "status, with the mount back:", fleet.run("status").stdout.partition("ARCHIVE\n")[2].partition("\n\n")[0]
)

newest = rows_of(run("export", "--from", ON_THE_SHARE).stdout)
print(f"the newest export has {sum(key in newest for key in written)} of {len(written)} confirmed writes")
wrong = 0
for at, keys in cuts:
    export = run("export", "--from", ON_THE_SHARE, "--at", at)
    if export.returncode or not set(keys) <= set(rows_of(export.stdout)):
        print(f"`backup now` printed {at}, but: {export.stderr.splitlines()[-1]}")
        wrong += 1
if wrong:
    end(1, "`backup now` printed times that the archive cannot restore")
end(0, "every time that `backup now` printed has all earlier writes")
