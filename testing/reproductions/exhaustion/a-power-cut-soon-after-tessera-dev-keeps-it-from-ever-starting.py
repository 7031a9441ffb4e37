#!/usr/bin/env python3
"""`tessera dev` founds its cluster, and commits a write. Some seconds later the machine loses power.

What must happen: a confirmed write survives a power cut of all nodes (docs/promises.md, 1), and everything goes on by itself
once the faults end. So `tessera dev` starts again on its folder, and serves the write.

What happens: its plan is an empty file, and it exits at every start.

The cause: `Folder::write` (crates/tessera/src/dev/folder.rs) renames a draft that it has not synced. The nodes' own syncs make
the new name durable, while the bytes stay in the page cache for up to half a minute.

A fix: sync the draft, and then the folder. CONTROL=1 syncs the file system before the cut.
"""

import os
import shutil
import signal
import time

from power_cuts import ANCHORS, CONTROL, FOLDER, Disk, end, run, shell, spawn, until

disk = Disk("disk", 8000)


def start():
    shutil.rmtree(f"{ANCHORS}/dev", ignore_errors=True), os.mkdir(f"{ANCHORS}/dev")
    log, variables = open(f"{FOLDER}/dev.log", "w"), {**os.environ, "TESSERA_ANCHORS": f"{ANCHORS}/dev"}
    return spawn(
        ["tessera", "dev", "--dir", f"{disk.place}/dev"],
        stdout=log,
        stderr=log,
        env=variables,
        start_new_session=True,
    )


def family(pid):
    children = [
        int(it)
        for task in os.listdir(f"/proc/{pid}/task")
        for it in open(f"/proc/{pid}/task/{task}/children").read().split()
    ]
    return [pid, *children]


dev = start()
until(lambda: run("put", "greeting", "hello").returncode == 0, 60) or end(2, "the cluster does not serve")
time.sleep(5)
CONTROL and shell("sync", "-f", disk.place)
pids = family(dev.pid)
(
    [os.kill(pid, signal.SIGSTOP) for pid in pids],
    disk.cut(),
    [os.kill(pid, signal.SIGKILL) for pid in reversed(pids)],
)
dev.wait(), disk.unmount(), disk.mount()
dev = start()
until(lambda: dev.poll() is not None or run("get", "greeting").returncode == 0, 60)
got = run("get", "greeting").stdout.strip()
dev.poll() is None and (dev.terminate(), dev.wait(60))
end(
    *(
        (0, "the write is served")
        if got == "hello"
        else (1, f"`tessera dev` ends with {dev.poll()}: {open(f'{FOLDER}/dev.log').read().strip()[-400:]}")
    )
)
