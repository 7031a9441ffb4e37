#!/usr/bin/env python3
"""A gigabyte of rows is deleted, and one scan steps over them, which takes a second or so. More scans follow, on
disks that are idle.

What must happen: they are answered, however much the first has been charged against the disk's budget, and a
node that is told to stop does.

It needs 6 GB in $TMPDIR. LONG_SCAN=0 is the control.
"""

import glob, os, shutil, subprocess, sys, tempfile, time

from tessera import Client, Scan, Transaction

port, folder, rows = int(os.environ.get("PORT", 11000)), tempfile.mkdtemp(), int(os.environ.get("ROWS", 1200))
addresses = [f"127.0.0.1:{port + 3 * index}" for index in range(3)]
serve = lambda index: subprocess.Popen(
    ["tessera", "serve", "--name", f"n{index}", "--data-dir", f"{folder}/n{index}", "--listen", addresses[index]], stderr=-3)


def forget_cached_pages():  # As happens by itself on a node with more rows than memory.
    for table in glob.glob(f"{folder}/*/current/store/rows-v2/*.sst"):
        try:
            with open(table) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except FileNotFoundError:
            pass


def scan(prefix, timeout):
    began = time.time()
    try:
        client.transact(Transaction().scan(Scan.prefix(prefix, limit=20)), timeout=timeout)
        return time.time() - began
    except Exception:
        return None


nodes = [serve(index) for index in range(3)]
try:
    if subprocess.run(["tessera", "init", "--ranges", "1", "--addr", ",".join(addresses)], stdout=-3).returncode:
        sys.exit(2)
    subprocess.run(["tessera", "settings", "--autopilot", "paused", "--addr", addresses[0]], stdout=-3)
    client, value = Client(addresses), os.urandom(1 << 20)
    for account in range(40):
        client.transact(Transaction().put(f"a/statement/{account:02}/" + "x" * 40, value[:20_000]), timeout=60)
    for row in range(rows):
        client.transact(Transaction().put(f"a/old/{row:05}/" + "x" * 40, value), timeout=60)
    for first in range(0, rows, 100):
        deletes = Transaction()
        for row in range(first, first + 100):
            deletes = deletes.delete(f"a/old/{row:05}/" + "x" * 40)
        client.transact(deletes, timeout=60)
    time.sleep(5)
    forget_cached_pages()
    if os.environ.get("LONG_SCAN") != "0":
        print(f"a scan over {rows} MiB of deleted rows took {scan('a/old/', 60)} s")
        time.sleep(5)  # For the slower replicas.
    answered, longest, told, stopping = time.time(), 0, None, 0
    for account in range(40):
        forget_cached_pages()
        while scan(f"a/statement/{account:02}/", 3) is None and time.time() - answered < 120:
            client.put("a/other", "puts go on")
            if time.time() - answered > 10 and not told:
                told = nodes[2].terminate() or time.time()
            stopping = time.time() - told if told and nodes[2].poll() is None else stopping
        longest, answered = max(longest, time.time() - answered), time.time()
    print(f"40 scans of one row each, on idle disks: the longest time without an answer was {longest:.1f} s")
    if told:
        print(f"a node that got SIGTERM meanwhile was still running {stopping:.0f} s later")
    sys.exit(1 if longest > 20 else 0)
finally:
    for node in nodes:
        node.kill()
        node.wait()
    shutil.rmtree(folder)
