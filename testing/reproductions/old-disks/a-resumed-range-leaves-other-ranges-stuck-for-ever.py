#!/usr/bin/env python3
"""Range 1 is on n1 n2 n3, and range 2 on n4 n5 n6. Transfers run between them while n3 is down. n1's disk is
rolled back in place, and n1 and n3 start while the others are paused, so that range 1 may forget transfers that
range 2 has committed and not yet applied. The others wake. If range 1 halts, the operator runs `tessera range
resume`, as "A range has halted" in the manual says.

What must happen: no account of range 2, whose disks had no fault, stays stuck. Once a range is resumed, a
committed attempt whose part it can no longer give ends in its other ranges too, and is reported.

With TRUST=1 the operator wrongly trusts n1's disk, without which range 1 waits for n2 and loses nothing.
ROLLBACK=0 is the control: the same faults, with n1's disk left as it is.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PORT, ROLLBACK = int(os.environ.get("PORT", 11000)), os.environ.get("ROLLBACK", "1") == "1"
folder, nodes, load = Path(tempfile.mkdtemp()), {}, []


def address(n, offset=0):
    return f"127.0.0.1:{PORT + 3 * n + offset}"


def start(n):
    join = ",".join(address(other, 1) for other in range(1, 7))
    args = ["serve", "--name", f"n{n}", "--data-dir", folder / f"n{n}", "--listen", address(n), "--join", join, "--small"]
    nodes[n] = subprocess.Popen(["tessera", *args], stderr=open(folder / f"n{n}.log", "a"))


def kill(n):
    nodes[n].kill()
    nodes[n].wait()


def pause_only(paused):
    for n in paused:
        nodes[n].send_signal(signal.SIGSTOP)
    for n in nodes.keys() - paused:
        nodes[n].send_signal(signal.SIGCONT)


def tessera(*args, at=(4, 5, 6), timeout=15):
    try:
        run = subprocess.run(["tessera", "--addr", ",".join(map(address, at)), *args], capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired:
        return -1, "no end"
    return run.returncode, (run.stdout + run.stderr).strip()


def need(*args, **how):
    code, text = tessera(*args, **how)
    if code:
        print("could not run:", args, text)
        sys.exit(2)
    return text


def place(id, wanted):
    now = next(it for it in json.loads(need("status", "--json"))["ranges"] if it["id"] == id)["replicas"]
    for old, new in zip(sorted(set(now) - wanted), sorted(wanted - set(now))):
        need("range", "move", str(id), "--from", old, "--to", new)


def main():
    for n in range(1, 7):
        start(n)
    need("init", "--ranges", "1", "--split-at", "b", at=range(1, 7), timeout=60)
    need("settings", "--autopilot", "paused")
    place(1, {"n1", "n2", "n3"})
    place(2, {"n4", "n5", "n6"})
    place(3, {"n1", "n3", "n4", "n5", "n6"})
    need("txn", "put alice 1000000", "put bob 0")

    kill(3)
    nodes[1].send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    shutil.copytree(folder / "n1", folder / "snapshot")
    subprocess.run(["cp", "-al", folder / "n1/current/journal", folder / "files"], check=True)
    nodes[1].send_signal(signal.SIGCONT)

    lines = "while :; do tessera --addr $0 txn 'add alice -1' 'add bob 1'; done"
    for n in range(48):
        load.append(subprocess.Popen(["sh", "-c", lines, address(4 + n % 3)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True))
    time.sleep(1.5)
    for tries in range(1, 101):
        # Range 2 votes. Range 1 votes and accepts. Range 2 accepts, which commits a transfer without range 1 hearing of it.
        for paused in ((1, 2), (5, 6), (1, 2)):
            pause_only(paused)
            time.sleep(0.05)
        if "range 1 to evaluate it" in tessera("explain", "--older-than", "0s", "--limit", "1000")[1]:
            print(f"try {tries} caught a transfer between its commit and its parts")
            break
        for n in (1, 2):
            nodes[n].send_signal(signal.SIGCONT)
        time.sleep(0.1)
    else:
        print("could not run: no transfer was caught between its commit and its parts")
        return 2
    stop_load()
    kill(1)
    if ROLLBACK:
        shutil.rmtree(folder / "n1")
        shutil.move(folder / "snapshot", folder / "n1")
        for file in (folder / "files").iterdir():
            old = folder / "n1/current/journal" / file.name
            file.write_bytes(old.read_bytes())
            file.replace(old)
    for n in (4, 5, 6):
        nodes[n].send_signal(signal.SIGSTOP)
    start(1)
    start(3)
    if os.environ.get("TRUST"):
        time.sleep(3)
        label = re.search(r"`tessera node trust n1 (--life \d+)`", tessera("status", at=(3,))[1])
        need("node", "trust", "n1", *(label[1].split() if label else []), at=(3,))
    for _ in range(10):
        tessera("put", "another", "1", at=(1, 3), timeout=2)
        time.sleep(0.5)
    for n in (2, 4, 5, 6):
        nodes[n].send_signal(signal.SIGCONT)
    time.sleep(4)
    print(*(line for line in tessera("status")[1].splitlines() if "ALARM" in line))
    for id in ("3", "1"):
        print(tessera("range", "resume", id, timeout=60)[1])

    end = time.time() + 60
    while tessera("get", "bob")[0] and time.time() < end:
        time.sleep(1)
    print(tessera("status")[1].splitlines()[0])
    print(*tessera("explain")[1].splitlines()[:6], sep="\n")
    print("put another:", tessera("put", "another", "2"))
    print("move range 2:", tessera("range", "move", "2", "--from", "n4", "--to", "n3")[1].splitlines()[-1])
    read, write = tessera("get", "bob"), tessera("put", "bob", "0")
    print("get bob:", read)
    print("put bob:", write)
    print("BUG: bob's account, in the range that had no fault, is stuck" if read[0] or write[0] else "right: every key is served")
    return 1 if read[0] or write[0] else 0


def stop_load():
    while load:
        os.killpg(load[-1].pid, signal.SIGKILL)
        load.pop().wait()


try:
    code = main()
finally:
    stop_load()
    for n in nodes:
        kill(n)
    shutil.rmtree(folder)
sys.exit(code)
