#!/usr/bin/env python3
"""The archive is a folder whose file system hangs, as a hard NFS mount does while its server is away. Here it is
frozen. Payments go on, and wait in the change logs of n1, n2 and n3. The operator replaces those machines, one after
another, with `node drain` and `node remove`. None of the six commands says a word of the unshipped writes, and each
removed node ends. When the folder answers again, the archive has a gap for good.

What must happen: "`node drain` and `node remove` warn if the node still has unshipped writes" (docs/backup.md,
promise 119). The script also passes if a command refuses, or if no gap is left.

Cause: `warn_of_unshipped_writes` (crates/tessera/src/backup/health.rs) never asks whether the log has unshipped
writes. It warns only if the node's last try to write has *failed*. A try that hangs has not, and neither has one that
is merely slow, as while a node catches up. A fix: report what the log still owes, and warn by that.

CONTROL=1 takes the folder away instead of freezing it, so that tries fail at once.
"""

import re
import subprocess
import time

from backed_up import CONTROL, FOLDER, Fleet, end, must, run
from tessera import Client

MOUNT = f"{FOLDER}/mnt"
URL = f"file://{MOUNT}/archive"


def shell(command):
    return subprocess.run(command, shell=True, capture_output=True).returncode


if shell(
    f"mkdir {MOUNT} && truncate -s 200M {FOLDER}/image && mkfs.ext4 -q {FOLDER}/image && mount -o loop {FOLDER}/image {MOUNT}"
):
    end(2, "no file system could be mounted")
try:
    fleet = Fleet(3, flags=["--small"])
    must(fleet.run("init", "--ranges", 2))
    must(fleet.run("settings", "--autopilot", "paused"))
    must(fleet.run("backup", "start", "--to", URL))
    time.sleep(2)
    if shell(f"mv {MOUNT}/archive {MOUNT}/away" if CONTROL else f"fsfreeze --freeze {MOUNT}"):
        end(2, "the folder could not be taken away")
    with Client(fleet.addr.split(",")) as client:
        for number in range(100):
            client.put(f"acct/{number:02}", "paid")
            time.sleep(0.1)
    for number in (4, 5, 6):
        fleet.ports[f"n{number}"] = 7391 + 10 * number
        fleet.start(f"n{number}")
        if not fleet.is_ready(f"n{number}"):
            end(2, "a new node did not join")
    fleet.addr, is_warned = "127.0.0.1:7431,127.0.0.1:7441,127.0.0.1:7451", False
    for name in ("n1", "n2", "n3"):
        for verb in ("drain", "remove"):
            done = fleet.run("node", verb, name)
            said = done.stderr + done.stdout
            words = [
                line for line in said.splitlines() if re.search(r"warning|ship|\bgap\b|\bwrites\b", line)
            ]
            print(f"node {verb} {name}: {done.returncode}, {(words or said.splitlines())[-1][:200]}")
            is_warned |= bool(words)
            if not is_warned:
                must(done)
    shell(
        f"rm -rf {MOUNT}/archive; mv {MOUNT}/away {MOUNT}/archive"
        if CONTROL
        else f"sleep 5; fsfreeze --unfreeze {MOUNT}"
    )
    if is_warned:
        end(0, "the operator was warned")
    fleet.now()
    verified = run("backup", "verify", "--from", URL)
    print(verified.stdout.strip())
    if verified.returncode != 0:
        end(1, "no command warned, and the archive has lost confirmed writes")
    end(0, "no write was left unshipped")
finally:
    shell(f"fsfreeze --unfreeze {MOUNT}; umount --lazy {MOUNT}")
