#!/usr/bin/env python3
"""Alice pays Bob. Then the nodes that hold the payment are restored from copies of their files, and started
together. No node is absent.

What must happen: copies do not vouch for each other. A replica that is known to be a copy, or old, goes on only
when a majority that is not has answered, or at an operator's word (`tessera node trust`).

    WHO=all      the default: all three are restored
    WHO=two      n1 and n2 are, and n3 was down since the backup
    WHO=one      the control: only n2 is
    IN_PLACE=1   the old bytes go back into the same files. Only something outside the disks can tell that.
    REBOOT=1     the nodes find /dev/shm and /run empty, which needs root. With IN_PLACE too, no design can pass.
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


WHO = {"all": (1, 2, 3), "two": (1, 2), "one": (2,)}[os.environ.get("WHO", "all")]


def story():
    found(3)
    must(1, "put", "alice", "100")
    kill(1, 2, 3, how=signal.SIGTERM)
    for n in WHO:
        shutil.copytree(data(n), f"{DIR}/n{n}.old")
    start(*((1, 2, 3) if len(WHO) == 3 else (1, 2)))
    print("alice pays bob:", must(1, "txn", "if alice >= 100", "add alice -100", "add bob 100").splitlines()[0])
    kill(*list(RUNNING), how=signal.SIGTERM)
    for n in WHO:
        (roll_back if "IN_PLACE" in os.environ else restore_files)(n)
    start(1, 2, 3, reboot="REBOOT" in os.environ)
    bob = read(3, "bob", seconds=20)
    print("nodes that know that their folder is a copy:", [n for n in WHO if "was copied" in open(f"{DIR}/n{n}.log").read()])
    print("after the restore, bob has", bob, "\nalarms:", alarms(3))
    return bob not in ("100", "100" if len(WHO) == 1 else None)


run(story)
