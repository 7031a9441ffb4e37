#!/usr/bin/env python3
"""A cluster takes ten payments, and `backup now` confirms each. The cluster is lost, and an operator restores it without
`--at`. The archive is whole, but one single request for one early object of slices fails, once:

- FAULT=folder (the default): one `statx` of its file ends with EIO, as on a network mount that times out;
- FAULT=404: a gateway before the bucket answers one GET with a plain 404, which is not S3's NoSuchKey;
- FAULT=listing: one listing of a period is answered with 200 and an error document.

The restore takes that object for the archive's end, founds the cluster on an earlier time, and exits with 0.

What must happen: the restore has all ten payments, or fails. docs/backup.md: "Without `--at`, it refuses if a gap hides
later writes."

The cause: `newest` in crates/tessera/src/restore.rs surveys the slices twice. `Archive::newest` stops at the object that
it did not see. `Archive::gap_after` then sees it, finds no gap, and nothing checks that the slices really end at that
time. The first survey hears of no failure, since the folder's listing in `object_store` drops every entry whose `stat`
fails, whatever the error; `Bucket::failed` takes any 404 for `Missing`, which `Archive::each_head` passes over; and
the library reads any XML under 200 as an empty listing.

It needs a C compiler for the folder, and `moto_server` for the others. With CONTROL=1, no request fails.
"""

import glob
import os
import subprocess
import time

from dev_cluster import (
    CONTROL,
    FOLDER,
    PORT,
    Gateway,
    listens,
    play,
    start,
    start_bucket,
    start_cluster,
    tessera,
    wait_for,
)

FAULT = os.environ.get("FAULT", "folder")
FAILING_ONCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int has_failed;
int statx(int folder, const char *path, int flags, unsigned mask, void *found) {
  if (path && strstr(path, getenv("VICTIM")) && !has_failed++) return errno = EIO, -1;
  return syscall(SYS_statx, folder, path, flags, mask, found);
}
"""
stored, victims = [], []


class Flaky(Gateway):
    def interfere(self):
        if self.command == "PUT" and "/slices/" in self.path:
            stored.append(self.path)
        if self.command != "GET" or not victims:
            return False
        if FAULT == "404" and self.path == victims[0]:
            self.answer(404, {"content-type": "text/plain"}, b"no route to this service\n")
        elif FAULT == "listing" and "start-after" in self.path and victims[0].split("/")[-2] in self.path:
            self.answer(
                200, {"content-type": "application/xml"}, b"<Error><Code>InternalError</Code></Error>"
            )
        else:
            return False
        return victims.pop()


def story():
    archive = f"file://{FOLDER}/archive" if FAULT == "folder" else "s3://backups/ledger"
    if FAULT != "folder":
        start_bucket(Flaky)
    old = start_cluster()
    tessera("backup", "start", "--to", archive, "--tick", "100ms" if FAULT == "listing" else "500ms")
    if FAULT == "listing":
        # The payments must lie in a later period than the base.
        time.sleep(31 - time.time() % 30)
    for payment in range(10):
        tessera("txn", "add alice 1")
        tessera("backup", "now")
        if payment == 2:
            victim = max(stored or glob.glob(f"{FOLDER}/archive/slices/*/*")).split("#")[0]
    old.terminate()
    old.wait()
    print(tessera("backup", "verify", "--from", archive).stdout.strip())

    ports = [PORT + 50 + 3 * number for number in range(3)]
    for port in ports:
        start(
            "tessera",
            "serve",
            "--name",
            f"n{port}",
            "--zone",
            f"z{port}",
            "--data-dir",
            f"{FOLDER}/n{port}",
            "--small",
            "--insecure",
            "--listen",
            f"127.0.0.1:{port}",
            "--archives",
            archive,
        )
    wait_for(lambda: all(map(listens, ports)), "the new nodes")
    os.environ["TESSERA_ADDR"], fault = ",".join(f"127.0.0.1:{port}" for port in ports), {}
    if FAULT == "folder" and not CONTROL:
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", f"{FOLDER}/once.so", "-xc", "-"],
            input=FAILING_ONCE,
            text=True,
            check=True,
        )
        fault = {"LD_PRELOAD": f"{FOLDER}/once.so", "VICTIM": os.path.basename(victim)}
    elif not CONTROL:
        victims.append(victim)
    restore = tessera("init", "--restore", archive, check=False, env=os.environ | fault)
    print((restore.stderr + restore.stdout).strip())
    if restore.returncode:
        return 2 if CONTROL else 0
    balance = tessera("get", "alice", check=False).stdout.strip()
    print(f"the restore exited with 0, and has {balance or 0} of the 10 payments")
    return int(balance != "10")


play(story)
