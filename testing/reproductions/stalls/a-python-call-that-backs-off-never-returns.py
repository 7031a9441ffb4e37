#!/usr/bin/env python3
"""Two nodes of three are killed for 20 seconds, while 32 threads make payments with the Python client and a
timeout of 0.2 s. The nodes start again. A preloaded library stands in for a busy scheduler, and holds a thread
up for 20 ms after one in 500 of its tries for a lock. In CPython 3.11 that can make `queue.SimpleQueue.get`
lose its timeout.

What must happen: every call ends by its deadline. A minute later, every thread has returned.

It needs a C compiler.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback

from tessera import Client, Error, Transaction

SCHEDULER = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
int sem_trywait(void *lock) {
    static int (*real)(void *);
    if (!real) real = dlsym(RTLD_NEXT, "sem_trywait");
    int failed = real(lock);
    if (!failed && rand() % 500 == 0) usleep(20000);
    return failed;
}
"""
PORT = int(os.environ.get("PORT", 11000))
if len(sys.argv) == 1:
    folder = tempfile.mkdtemp()
    if subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", f"{folder}/busy.so", "-"], input=SCHEDULER, text=True).returncode:
        sys.exit(2)
    os.execve(sys.executable, [sys.executable, __file__, folder], os.environ | {"LD_PRELOAD": f"{folder}/busy.so"})
del os.environ["LD_PRELOAD"]
folder, nodes = sys.argv[1], {}
addresses = [f"127.0.0.1:{PORT + 3 * n}" for n in range(3)]
stop, calls = threading.Event(), [0]


def start(n):
    args = ["serve", "--name", f"n{n}", "--data-dir", f"{folder}/n{n}", "--listen", addresses[n], "--small"]
    nodes[n] = subprocess.Popen(["tessera", *args], stderr=subprocess.DEVNULL)


def pay(client, account):
    while not stop.is_set():
        try:
            client.transact(Transaction().add(account, 1), timeout=0.2)
        except Error:
            pass
        calls[0] += 1


def main():
    for n in range(3):
        start(n)
    if subprocess.run(["tessera", "init", "--addr", ",".join(addresses)], stdout=subprocess.DEVNULL).returncode:
        return 2
    client = Client(addresses)
    for n in (1, 2):
        nodes[n].kill()
        nodes[n].wait()
    threads = [threading.Thread(target=pay, args=(client, f"acct/{n}"), daemon=True) for n in range(32)]
    for thread in threads:
        thread.start()
    time.sleep(20)
    for n in (1, 2):
        start(n)
    stop.set()
    end = time.monotonic() + 60
    for thread in threads:
        thread.join(max(0, end - time.monotonic()))
    stuck = [thread for thread in threads if thread.is_alive()]
    for thread in stuck[:1]:
        frame = sys._current_frames()[thread.ident]
        print("".join(traceback.format_stack(frame, limit=2)), "sendings open:", len(getattr(frame.f_locals.get("self"), "_open", ())))
    print("the cluster says:", subprocess.run(["tessera", "put", "a", "1", "--addr", addresses[0]], capture_output=True, text=True).stdout.strip())
    print(f"{len(stuck)} of {len(threads)} threads never returned, in {calls[0]} calls with a timeout of 0.2 s")
    return 1 if stuck else 0


try:
    code = main()
finally:
    for process in nodes.values():
        process.kill()
        process.wait()
    shutil.rmtree(folder)
sys.exit(code)
