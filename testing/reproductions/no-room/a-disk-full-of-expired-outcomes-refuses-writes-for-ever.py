#!/usr/bin/env python3
"""A burst of transactions leaves so many outcomes that the disks count as nearly full, and writes are refused, as
they should be. Then every one of those outcomes expires. The burst has left no row that a client could delete.
The keys here are long only to fill a disk quickly, and a file of ballast stands for the cluster's other rows.

What must happen: writes are taken again without an operator. Promise 11 says that outcomes take space for the
retention time.

SHRINK=1 is the control: it frees, by hand, half as much as the expired outcomes take.

The disks are only just nearly full, so the refusals often end by chance. SQUEEZE=1 makes that
rarer: it takes half as much more room as the outcomes have.
"""

import glob, os, shutil, subprocess, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor

from tessera import Client, RequestId, Transaction

RETENTION, BALLAST = 70, 94 << 20
port, folder = int(os.environ.get("PORT", 11000)), tempfile.mkdtemp()
addresses = [f"127.0.0.1:{port + 3 * index}" for index in range(3)]
serve = lambda index: subprocess.Popen(
    ["tessera", "serve", "--name", f"n{index}", "--data-dir", f"{folder}/n{index}", "--listen", addresses[index], "--small",
     "--disk-quota", "128MiB"], stderr=-3)
tessera = lambda *words: subprocess.run(["tessera", *words, "--addr", ",".join(addresses)], capture_output=True, text=True)
table_bytes = lambda: sum(os.path.getsize(table) for table in glob.glob(f"{folder}/n0/current/store/rows-v2/*.sst"))


def set_ballast(size):
    for index in range(3):
        with open(f"{folder}/n{index}/ballast", "w") as ballast:
            ballast.truncate(size)


def write(_):
    home = b"a/" + os.urandom(4000)
    try:
        return client.transact(Transaction(RequestId.new(home)).put("a/counter", "1").if_absent(home), timeout=2).committed
    except Exception:
        return False


nodes = [serve(index) for index in range(3)]
try:
    if tessera("init", "--ranges", "1", "--retention", f"{RETENTION}s").returncode:
        sys.exit(2)
    if tessera("settings", "--range-size", "1GiB").returncode:
        sys.exit(2)
    set_ballast(BALLAST)
    client, count, began = Client(addresses), 0, time.time()
    with ThreadPoolExecutor(32) as pool:
        last = began
        while time.time() - last < 8:
            if time.time() - began > 2 * RETENTION:
                print("this machine is too slow to fill the disks before the outcomes expire")
                sys.exit(2)
            committed = sum(pool.map(write, range(64)))
            count, last = count + committed, time.time() if committed else last
    full_bytes = table_bytes()
    print(f"{count} transactions in {last - began:.0f} s left {full_bytes >> 10} KiB of tables, and then all were refused")
    if os.environ.get("SQUEEZE"):
        set_ballast(BALLAST + full_bytes // 2)
        time.sleep(3)
    if os.environ.get("SHRINK"):
        set_ballast(BALLAST - full_bytes // 2)
    while time.time() - last < RETENTION + 65:
        if all(map(write, range(20))):
            print("writes go on")
            sys.exit(0)
    print(f"a minute after the last outcome expired there are {table_bytes() >> 10} KiB of tables, and a put gets")
    print(tessera("put", "a/counter", "2").stderr.strip())
    sys.exit(1)
finally:
    for node in nodes:
        node.kill()
        node.wait()
    shutil.rmtree(folder)
