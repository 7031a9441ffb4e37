#!/usr/bin/env python3
"""An operator tries out backups: fresh copies of the folders of n1 and n2 are started with the nodes' own config,
on other ports or machines, for three seconds. The copies can send to the peers but never hear from them, since
replies go to the advertised addresses.

What must happen: the real n1 and n2 keep their disks, and the cluster goes on (promise 8 and R16).

    TWINS=0   the control: the copies are made, and not started
    KILL=1    the real n1 and n2 are killed while the copies run, and started again once those are gone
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


def story():
    found(3)
    must(1, "put", "alice", "100")
    time.sleep(8)
    for n in (1, 2):
        shutil.copytree(data(n), f"{DIR}/n{n}.old")
    for n in (1, 2)[:int(os.environ.get("TWINS", 2))]:
        argv = ["tessera", "serve", "--name", f"n{n}", "--zone", f"z{n}", "--data-dir", f"{DIR}/n{n}.old", "--listen", addr(n + 3),
                "--client-advertise", addr(n), "--peer-advertise", addr(n, 1), "--http-advertise", addr(n, 2)]
        RUNNING[n + 3] = subprocess.Popen(argv, stderr=subprocess.DEVNULL)
    time.sleep(3)
    killed = (1, 2) if os.environ.get("KILL") else ()
    kill(*killed)
    time.sleep(len(killed))
    kill(*(n for n in list(RUNNING) if n > 3))
    start(*killed)
    time.sleep(5)
    aside = [n for n in (1, 2, 3) if os.path.exists(f"{data(n)}/set-aside")]
    print("real nodes that have set their disks aside:", aside)
    alice = read(3, "alice", seconds=60 if aside else 10)
    print("with the copies gone, alice has", alice, "\nalarms:", alarms(3))
    if alice is None:
        for n in aside:
            kill(n)
            shutil.rmtree(f"{data(n)}/current")
            os.rename(f"{data(n)}/set-aside/1", f"{data(n)}/current")
            start(n)
        print("with the disks put back, alice has", read(3, "alice", seconds=30))
    errors()
    return bool(aside) or alice != "100"


run(story)
