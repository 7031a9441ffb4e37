#!/usr/bin/env python3
"""Range 1 moves to a fourth node. Part of the way through the copy, reads of the source's disk begin to hang. Its
journal still syncs and it still answers probes. Two other replicas have the rows, and every set has its
majority.

What must happen: the source is left for another (promise 7). The move, which takes some 15 s without the fault,
ends within 100 s of it.

The argument is the share of the copy after which reads hang; 2 is the control. It needs a C compiler.
"""

import os
import random
import subprocess
import sys
import tempfile
import time

from steady_load import Cluster, Load, account, at_least, field, new_id, put, zigzag

add = lambda key, n: field(3, field(5, field(1, key) + b"\x10" + zigzag(n)))
transfer = lambda payer, payee: new_id(payer) + at_least(payer, -(10**15)) + add(payer, -1) + add(payee, 1)


HANG = """
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static char path[4096];
__attribute__((constructor)) static void find_name(int count, char **words) {
    for (int n = 1; n + 1 < count; n++)
        if (!strcmp(words[n], "--name")) snprintf(path, sizeof path, "%s/%s", getenv("HUNG_READS"), words[n + 1]);
}
ssize_t pread(int file, void *to, size_t bytes, off_t at) {
    while (!access(path, F_OK)) usleep(100000);
    return syscall(SYS_pread64, file, to, bytes, at);
}
ssize_t pread64(int, void *, size_t, off64_t) __attribute__((alias("pread")));
"""
SHARE = float((sys.argv[1:] or [0.3])[0])
options = "--write-buffer 4MiB --block-cache 4MiB".split()

with tempfile.TemporaryDirectory() as marks:
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", marks + "/hang.so"], input=HANG.encode(), check=True)
    with Cluster(4, zones=1, ranges=1, options=options, env={"LD_PRELOAD": marks + "/hang.so", "HUNG_READS": marks}) as cluster:
        replicas = cluster.ranges[0]["replicas"]
        [newcomer] = set(cluster.nodes) - set(replicas)

        def make():
            key = account(random.randrange(10**8))
            return "", new_id(key) + put(key, os.urandom(10_000)), replicas

        fill = Load(cluster, make, 1000)
        while fill.count("done", 0, 60) < 5000 and time.time() < fill.zero + 60:
            time.sleep(0.2)
        fill.stop()
        time.sleep(3)
        cluster.run("settings", "--copy-rate", "4MiB")
        sent = lambda name: cluster.metrics(name)["tessera_peer_bytes_sent_total"]
        sent_before = {name: sent(name) for name in replicas}
        cluster.spawn(["tessera", "range", "move", "1", "--from", replicas[0], "--to", newcomer, "--addr", cluster.nodes[newcomer]["addr"]])
        move, source, until = cluster.children[-1], None, time.time() + 60
        while move.poll() is None and time.time() < until:
            time.sleep(0.2)
            copy = cluster.metrics(newcomer)
            if not source and copy["tessera_copy_bytes"] > SHARE * copy["tessera_copy_expected_bytes"] > 0:
                source, until = max(replicas, key=lambda name: sent(name) - sent_before[name]), time.time() + 100
                open(f"{marks}/{source}", "w").close()
                print(f"reads hang on {source}, after {copy['tessera_copy_bytes'] / 2**20:.1f} MiB", flush=True)
        print(cluster.run("explain")[:500].strip())
        print("the move has not ended" if move.poll() is None else f"the move ended with code {move.poll()}")
        sys.exit(0 if move.poll() == 0 else 1 if source else 2)
