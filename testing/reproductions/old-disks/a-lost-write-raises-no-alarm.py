#!/usr/bin/env python3
"""As in a-restored-snapshot-lets-money-be-spent-twice.py, Alice pays Bob on n1 and n2, n2 is set back, and n2 and
n3 start while n1 is paused. Before n1 wakes, one more ordinary thing happens, which could wipe out the evidence
of a lost write.

What must happen: the write is not lost.

    THEN=dies      the default: n2 dies
    THEN=moves     the range is moved from n2 to n4
    THEN=drained   n2 is drained and removed
    THEN=repaired  the range is moved from the paused n1 to n4, as the autopilot does
    THEN=loops     n2 is restarted 33 times, which is more than its chain holds (INCARNATIONS_MAX in trust/incarnation.rs)
    THEN=power     n1 is killed where it stands, and started again, so it has lost track of how far n2 had come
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


THEN = os.environ.get("THEN", "dies")


def story():
    found(5, "--ranges", "1")
    must(1, "put", "alice", "100")
    time.sleep(4)
    if THEN == "power":
        kill(3)
        time.sleep(1)
        must(1, "put", "filler", "x")
        RUNNING[2].send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        shutil.copytree(data(2), f"{DIR}/n2.old")
        wake(2)
    else:
        snapshot(2)
        kill(3)
    # n4 and n5 hold only the map. They are away while n2 is ahead of its snapshot, and so cannot expose it.
    if THEN != "power":
        pause(4, 5)
    print("alice pays bob:", must(1, "txn", "if alice >= 100", "add alice -100", "add bob 100").splitlines()[0])
    kill(2)
    pause(1)
    roll_back(2)
    time.sleep(1)
    start(2, 3)
    wake(4, 5)
    alice = read(3, "alice")
    print("while n1 is paused, alice has", alice)
    if alice == "100":
        print("alice pays carol:", must(3, "txn", "if alice >= 100", "add alice -100", "add carol 100").splitlines()[0])
        time.sleep(5)
        if THEN == "dies":
            kill(2)
        elif THEN in ("moves", "repaired"):
            must(3, "range", "move", "1", "--from", "n2" if THEN == "moves" else "n1", "--to", "n4")
        elif THEN == "drained":
            must(3, "node", "drain", "n2")
            must(3, "node", "remove", "n2")
        elif THEN == "loops":
            for _ in range(33):
                kill(2)
                start(2)
                time.sleep(0.5)
        elif THEN == "power":
            kill(1)
            start(1)
    wake(1)
    time.sleep(12)
    balances = [read(3, key, seconds=5) for key in ("alice", "bob", "carol")]
    print("after n1 is back, alice, bob and carol have", balances)
    print(at(3, "status", seconds=15)[1].splitlines()[0], "\nalarms:", alarms(3))
    print("check:", at(3, "check", "--range", "1", seconds=30)[1].replace("\n", " | ")[:400])
    time.sleep(5)
    print("and then:", [read(3, key, seconds=5) for key in ("alice", "bob", "carol")])
    errors()
    return alice not in ("0", None) or balances != ["0", "100", "absent"]


run(story)
