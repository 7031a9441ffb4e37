#!/usr/bin/env python3
"""An application's certificate is revoked, and the archive has a note of that. Later the cluster is restored from its
folder. One `statx` of that note ends with EIO, as on a network mount that times out. The restore takes the note before,
says nothing, and founds a cluster in which the revoked certificate reads and writes again, for good.

What must happen: the restore fails, or "the archive's newest settings, removed nodes and revoked names carry over"
(docs/backup.md).

The cause: the listing of `object_store`'s LocalFileSystem drops an entry whose `stat` fails, whatever the error.
`Bucket::list` passes that on as a whole listing, and `ArchivedSettings::read` takes its last name.

It needs a C compiler. With CONTROL=1, nothing fails.
"""

import glob
import os
import subprocess

from dev_cluster import CONTROL, FOLDER, PORT, listens, play, start, start_cluster, tessera, wait_for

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


def story():
    archive, certs, notes = (
        f"file://{FOLDER}/archive",
        f"{FOLDER}/dev/certs",
        f"{FOLDER}/archive/notes/settings/*",
    )
    os.environ["TESSERA_CERTS"] = f"{certs}/admin"
    old = start_cluster("--tls")
    tessera("backup", "start", "--to", archive)
    tessera("cert", "read-write", "shop", "--prefix", "acct/", "--dir", certs)
    earlier = len(glob.glob(notes))
    tessera("cert", "revoke", "shop")
    wait_for(lambda: len(glob.glob(notes)) > earlier, "the note of the revocation")
    tessera("backup", "now")
    old.terminate()
    old.wait()

    ports = [PORT + 50 + 3 * number for number in range(3)]
    for port in ports:
        tessera("cert", "node", f"n{port}", "--host", "127.0.0.1", "--dir", certs)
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
            "--certs",
            f"{certs}/n{port}",
            "--listen",
            f"127.0.0.1:{port}",
            "--archives",
            archive,
        )
    wait_for(lambda: all(map(listens, ports)), "the new nodes")
    os.environ["TESSERA_ADDR"] = ",".join(f"127.0.0.1:{port}" for port in ports)
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", f"{FOLDER}/once.so", "-xc", "-"],
        input=FAILING_ONCE,
        text=True,
        check=True,
    )
    fault = (
        {}
        if CONTROL
        else {"LD_PRELOAD": f"{FOLDER}/once.so", "VICTIM": os.path.basename(max(glob.glob(notes)))}
    )
    restore = tessera("init", "--restore", archive, check=False, env=os.environ | fault)
    print((restore.stderr + restore.stdout).strip())
    if restore.returncode:
        return 2 if CONTROL else 0
    tessera("put", "acct/1", "1")
    write = tessera("put", "acct/1", "2", "--certs", f"{certs}/shop", check=False)
    print(f"a write with the revoked certificate exits with {write.returncode}. {write.stderr.strip()}")
    return int(write.returncode == 0)


play(story)
