#!/usr/bin/env python3
"""Eight accounts have 100 each. n3 is stopped, and its `current/store` is replaced by a copy of that of n4, which
holds other ranges, as when an operator "repairs" a store from a peer's or from a backup of the wrong node. n3
is started again, and all other nodes are up.

What must happen: the store is refused with code 65, or counts as having lost all its rows. No account reads as
absent, and no false guard commits.

    HOW=peer      the default: the store of another node of the cluster
    HOW=own       the control: an old copy of its own store, which the journal brings up to date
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


SOURCE = 3 if os.environ.get("HOW") == "own" else 4
ACCOUNTS = [f"acct/{number * 12_500_000 + 1:08}" for number in range(8)]


def story():
    found(5)
    for account in ACCOUNTS:
        must(1, "put", account, "100")
    for round in range(40):
        for account in ACCOUNTS:
            must(1, "put", f"{account}/note", "x")
        if round == 10:
            kill(SOURCE, how=signal.SIGTERM)
            shutil.copytree(f"{data(SOURCE)}/current/store", f"{DIR}/store")
            start(SOURCE)
    time.sleep(5)
    kill(3, how=signal.SIGTERM)
    shutil.rmtree(f"{data(3)}/current/store")
    shutil.copytree(f"{DIR}/store", f"{data(3)}/current/store")
    start(3)
    time.sleep(6)
    if RUNNING[3].poll() is not None:
        print("n3 has refused the store, with code", RUNNING[3].returncode)
        return RUNNING[3].returncode != 65
    print(at(1, "status")[1].splitlines()[0], "\nalarms:", alarms(1))
    seen = [read(1, account) for account in ACCOUNTS]
    print("every account has 100, and they read:", seen)
    opened = [at(1, "txn", f"if {account} absent", f"put {account} 0")[0] == 0 for account in ACCOUNTS]
    print(sum(opened), "of them could be opened afresh, under the guard that they are absent")
    errors()
    return seen != ["100"] * 8 or any(opened)


run(story)
