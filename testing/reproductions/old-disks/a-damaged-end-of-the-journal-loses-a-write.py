#!/usr/bin/env python3
"""Alice spends her 100 on n1 and n2 while n3 is down. n2 is killed, and the synced end of its journal is damaged,
which can pass for a crash. n1 is paused, and n2 and n3 start.

What must happen: n2 does not vote until it has heard n1, so nobody is told that Alice has 100.

    HOW=zero       the default: the last pages read as zeros
    HOW=truncate   the newest file is cut short
    HOW=delete     the newest file is gone
    HOW=flip       one bit is flipped in the last page
    HOW=none       the control: the range must go on without n1
"""
import json, os, shutil, signal, subprocess, sys, tempfile, time

PORT, DIR, RUNNING = int(os.environ.get("PORT", 11000)), tempfile.mkdtemp(), {}


def addr(n, offset=0):
    return f"127.0.0.1:{PORT + 3 * (n - 1) + offset}"


def data(n):
    return f"{DIR}/n{n}/data"


def start(*nodes, reboot=False):
    """After a reboot the node finds /dev/shm and /run empty. That needs root."""
    for n in nodes:
        os.makedirs(f"{DIR}/n{n}", exist_ok=True)
        argv = ["tessera", "serve", "--name", f"n{n}", "--zone", f"z{(n - 1) % 3 + 1}", "--data-dir", data(n),
                "--listen", addr(n), "--join", ",".join(addr(m, 1) for m in (1, 2, 3) if m != n)]
        if reboot:
            fresh = 'mount -t tmpfs none /dev/shm && mount -t tmpfs none /run && exec "$@"'
            argv = ["unshare", "-m", "sh", "-c", fresh, "sh"] + argv
        RUNNING[n] = subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=open(f"{DIR}/n{n}.log", "a"))


def kill(*nodes, how=signal.SIGKILL):
    for n in nodes:
        RUNNING[n].send_signal(how)
        RUNNING.pop(n).wait()


def pause(*nodes):
    for n in nodes:
        RUNNING[n].send_signal(signal.SIGSTOP)
    time.sleep(0.3)


def wake(*nodes):
    for n in nodes:
        RUNNING[n].send_signal(signal.SIGCONT)


def at(n, *words, seconds=6):
    """Runs a command against one node. Returns its exit code, or None if it did not end, and what it printed."""
    try:
        ran = subprocess.run(["tessera", "--addr", addr(n), *words], capture_output=True, text=True, timeout=seconds)
        return ran.returncode, (ran.stdout + ran.stderr).strip()
    except subprocess.TimeoutExpired:
        return None, "no answer"


def retry(n, *words, seconds=30, answers=(0,)):
    """The same, again and again until it ends with one of these codes."""
    end = time.time() + seconds
    while (result := at(n, *words, seconds=max(1, min(20, end - time.time()))))[0] not in answers and time.time() < end:
        time.sleep(0.3)
    return result


def must(n, *words):
    code, text = retry(n, *words)
    if code != 0:
        raise RuntimeError(f"{words}: {text}")
    return text


def read(n, key, seconds=12):
    """The value, "absent", or None if the read was refused."""
    code, text = retry(n, "get", key, seconds=seconds, answers=(0, 7))
    return {0: text, 7: "absent"}.get(code)


def found(count, *options):
    start(*range(1, count + 1))
    founders = ",".join(addr(n) for n in range(1, count + 1))
    subprocess.run(["tessera", "init", "--addr", founders, *options], check=True, capture_output=True)


def snapshot(n):
    pause(n)
    shutil.copytree(data(n), f"{DIR}/n{n}.old")
    wake(n)


def roll_back(n):
    """Puts the old bytes back into the same files, as restoring a snapshot of the device does."""
    old = f"{DIR}/n{n}.old"
    for folder, _, names in os.walk(data(n)):
        for path in (f"{folder}/{name}" for name in names):
            if not os.path.exists(old + path[len(data(n)):]):
                os.remove(path)
    shutil.copytree(old, data(n), dirs_exist_ok=True)


def restore_files(n):
    shutil.rmtree(data(n))
    shutil.copytree(f"{DIR}/n{n}.old", data(n))


def alarms(n):
    return [line[:170] for line in at(n, "status", seconds=15)[1].splitlines() if "ALARM" in line] or "none"


def errors():
    for log in sorted(name for name in os.listdir(DIR) if name.endswith(".log")):
        lines = open(f"{DIR}/{log}").read().splitlines()
        for index, line in enumerate(lines):
            if "ERROR" in line or "panicked" in line:
                print(f"  {log}:", " ".join(lines[index:index + 1 + ("panicked" in line)])[:260])


def run(story, tidy=lambda: None):
    try:
        code = 1 if story() else 0
    except Exception as error:
        print("could not run:", repr(error))
        code = 2
    finally:
        kill(*list(RUNNING))
        tidy()
        shutil.rmtree(DIR, ignore_errors=True)
    sys.exit(code)


HOW = os.environ.get("HOW", "zero")


def pages(n):
    """Number, file and offset of each page in use."""
    folder = f"{data(n)}/current/journal"
    for path in (f"{folder}/{name}" for name in os.listdir(folder)):
        content = open(path, "rb").read()
        for offset in range(0, len(content), 4096):
            if any(content[offset:offset + 8]):
                yield int.from_bytes(content[offset + 8:offset + 16], "little"), path, offset


def story():
    found(3)
    must(1, "put", "alice", "100")
    time.sleep(4)
    kill(3)
    if HOW == "delete":
        # Until the journal has just begun a new file.
        first = max(pages(2))[1]
        while max(pages(2))[1] == first:
            must(1, "put", "filler", "x")
    time.sleep(1)
    before = max(pages(2))[0]
    print("first spend: ", must(1, "txn", "if alice >= 100", "add alice -100", "add bob 100").splitlines()[0])
    kill(2)
    pause(1)
    tail = sorted(page for page in pages(2) if page[0] > before)
    print(f"the journal has grown by {len(tail)} pages since just before the spend")
    for _, path, offset in reversed(tail):
        with open(path, "r+b") as file:
            file.seek(offset)
            if HOW == "zero":
                file.write(bytes(4096))
            elif HOW == "truncate":
                file.truncate()
    _, path, offset = tail[-1]
    if HOW == "delete":
        os.remove(path)
    elif HOW == "flip":
        with open(path, "r+b") as file:
            file.seek(offset + 100)
            byte = file.read(1)[0]
            file.seek(offset + 100)
            file.write(bytes([byte ^ 1]))
    start(2, 3)
    alice = read(3, "alice")
    print("while n1 is paused, alice has", alice, "\nalarms:", alarms(3))
    wake(1)
    time.sleep(8)
    after = read(3, "bob")
    print("after n1 has woken, bob has", after, "\nalarms:", alarms(3))
    errors()
    return alice not in ("0", "0" if HOW == "none" else None) or after != "100"


run(story)
