#!/usr/bin/env python3
"""While n3 is down, n1 and n2 write epochs that split a range. n2 returns to a snapshot from before that, n1 is
paused, and n2 and n3 are asked to write other epochs under the same numbers. Then n1 wakes, and the operator
follows "A range has halted" in the manual.

What must happen: equal epochs mean equal maps (promise 6).

    HOW=none   the control: the disk is left alone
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


def maps():
    seen = {}
    for n in RUNNING:
        code, text = at(n, "status", "--json", seconds=15)
        if code == 0:
            status = json.loads(text)
            seen[n] = (status["epoch"], status["map_hash"])
    return seen


def story():
    found(3, "--ranges", "1")
    must(1, "put", "alice", "100")
    time.sleep(4)
    snapshot(2)
    kill(3)
    must(1, "range", "split", "k")
    first = json.loads(must(1, "status", "--json"))
    kill(2)
    pause(1)
    if os.environ.get("HOW") != "none":
        roll_back(2)
    start(2, 3)
    retry(3, "range", "split", "m", seconds=20)
    other = maps()
    print("n1 had", (first["epoch"], first["map_hash"]), "and while it is paused the others have", other)
    wake(1)
    time.sleep(8)
    seen = maps()
    shown = {(first["epoch"], first["map_hash"]), *other.values(), *seen.values()}
    forked = len({epoch for epoch, _ in shown}) < len(shown)
    print("after n1 has woken:", seen, "\nalarms:", alarms(3))
    for _ in range(2):
        for n in (1, 3):
            for range_id in (2, 1, 3):
                at(n, "range", "resume", str(range_id))
        time.sleep(5)
    for n, process in list(RUNNING.items()):
        if process.poll() is not None:
            print(f"n{n} has ended with code {process.returncode}, and is started again")
            start(n)
    changed = retry(3, "settings", "--moves-per-node", "5", seconds=60)
    written = retry(3, "put", "zoe", "1", seconds=10)
    print("a minute after every range was resumed:", maps(), "\na change of the map:", changed[1].splitlines()[0][:150])
    print("a write:", written[1].splitlines()[0][:150], "\nalarms:", alarms(3))
    errors()
    return forked or changed[0] != 0 or written[0] != 0


run(story)
