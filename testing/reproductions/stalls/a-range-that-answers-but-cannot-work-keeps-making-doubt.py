#!/usr/bin/env python3
"""Range 4 is on n4, n5 and n6, and loses its majority while nothing is in flight. n6 is killed, and, by the
argument,

    cut       n4 cannot reach n5, though every other node reaches both, or
    strict    n4 is rebooted with `strict-restarts` on, so that it waits for n6 and casts no votes, or
    kill      n4 is killed too. This is the control.

Five seconds later transfers from range 4 to range 1 begin. Each that is let in stays in doubt, and holds an
account in range 1.

What must happen: they are refused, and other keys carry on (promises 7 and 11). After 50 s at least 90% of the
transfers within range 1 commit.

It needs a C compiler.
"""

import os
import random
import signal
import subprocess
import sys
import time

from steady_load import Cluster, Load, account, at_least, field, new_id, zigzag

add = lambda key, n: field(3, field(5, field(1, key) + b"\x10" + zigzag(n)))
transfer = lambda payer, payee: new_id(payer) + at_least(payer, -(10**15)) + add(payer, -1) + add(payee, 1)


CUT = """
#include <arpa/inet.h>
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int socket, const struct sockaddr *to, socklen_t bytes) {
    if (to->sa_family == AF_INET && ntohs(((struct sockaddr_in *)to)->sin_port) == %s) return errno = EHOSTUNREACH, -1;
    return syscall(SYS_connect, socket, to, bytes);
}"""
story = (sys.argv[1:] or ["cut"])[0]
healthy = lambda: account(random.randrange(20_000))

with Cluster(6) as cluster:
    if [cluster.ranges[index]["replicas"] for index in (0, 3)] != [["n1", "n2", "n3"], ["n4", "n5", "n6"]]:
        sys.exit(2)
    if story == "strict":
        cluster.run("settings", "--strict-restarts", "true")
        time.sleep(1)
    elif story == "cut":
        source, cluster.env["LD_PRELOAD"] = CUT % cluster.nodes["n5"]["peer"].split(":")[1], cluster.folder + "/cut.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", cluster.env["LD_PRELOAD"]], input=source.encode(), check=True)
        cluster.signal("n4", signal.SIGKILL)
        time.sleep(1)
        cluster.restart("n4")
        time.sleep(8)
    cluster.signal("n6", signal.SIGKILL)
    if story != "cut":
        # A power cut takes the anchor too. With it, n4 would have no need to wait.
        fds = f"/proc/{cluster.nodes['n4']['pid']}/fd"
        paths = [os.path.realpath(f"{fds}/{fd}") for fd in os.listdir(fds)]
        cluster.signal("n4", signal.SIGKILL)
        for path in paths:
            if path.startswith(("/dev/shm/tessera", "/run/tessera")) and os.path.isfile(path):
                os.remove(path)
    if story == "strict":
        time.sleep(1)
        cluster.restart("n4")
    time.sleep(5)

    def make():
        if random.random() < 0.5:
            return "within", transfer(healthy(), healthy()), ["n1", "n2", "n3"]
        return "doomed", transfer(account(37_500_000 + random.randrange(10**7)), healthy()), ["n1", "n2", "n3"]

    load = Load(cluster, make, 2000)
    for end in range(10, 61, 10):
        time.sleep(load.zero + end + 1.5 - time.time())
        share = load.count("done", end - 10, end, "within") / load.count("new", end - 10, end, "within")
        print(f"after {end} s: {share:.1%} of the transfers within range 1 commit; n1 has {cluster.metrics('n1')['tessera_records']:.0f} records", flush=True)
    has_majority = load.count("done", 10, 60, "doomed") > 0
    load.stop()
    sys.exit(2 if has_majority else int(share < 0.9))
