#!/usr/bin/env python3
"""n1 loses its disk, and is being refilled, slowly. n2 and n3 have known that for seconds when n2 reboots. All
three nodes then run, and no disk is old.

What must happen: the range goes on. It waits for `tessera node trust --rebooted` instead, since n2 cannot tell that
the former disk of n1 has not run on another machine. That is the price of journal/bugs/one-address-two-machines.md.

    HOW=kill    the control: n2 is only killed
"""
import json, os, shutil, signal, subprocess, sys, tempfile, time

PORT, DIR, RUNNING, ANCHORS = int(os.environ.get("PORT", 11000)), tempfile.mkdtemp(), {}, set()


def addr(n, offset=0):
    return f"127.0.0.1:{PORT + 3 * (n - 1) + offset}"


def data(n):
    return f"{DIR}/n{n}/data"


def start(*nodes):
    for n in nodes:
        os.makedirs(f"{DIR}/n{n}", exist_ok=True)
        argv = ["tessera", "serve", "--name", f"n{n}", "--zone", f"z{(n - 1) % 3 + 1}", "--data-dir", data(n),
                "--listen", addr(n), "--join", ",".join(addr(m, 1) for m in (1, 2, 3) if m != n)]
        RUNNING[n] = subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=open(f"{DIR}/n{n}.log", "a"))


def anchors(n):
    """The files in memory that the node has open."""
    fds = f"/proc/{RUNNING[n].pid}/fd"
    paths = (os.path.realpath(f"{fds}/{fd}") for fd in os.listdir(fds))
    found = [path for path in paths if path.startswith(("/dev/shm/tessera", "/run/tessera")) and os.path.isfile(path)]
    ANCHORS.update(found)
    return found


def cut_power(*nodes):
    """Kills the nodes, and takes what they keep in memory."""
    paths = [path for n in nodes for path in anchors(n)]
    kill(*nodes)
    for path in paths:
        os.remove(path)


def kill(*nodes, how=signal.SIGKILL):
    for n in nodes:
        RUNNING[n].send_signal(how)
        RUNNING.pop(n).wait()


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


def alarms(n):
    return [line for line in at(n, "status", seconds=15)[1].splitlines() if "ALARM" in line] or "none"


def run(story, tidy=lambda: None):
    try:
        code = 1 if story() else 0
    except Exception as error:
        print("could not run:", repr(error))
        code = 2
    finally:
        cut_power(*list(RUNNING))
        for path in filter(os.path.exists, ANCHORS):
            os.remove(path)
        tidy()
        shutil.rmtree(DIR, ignore_errors=True)
    sys.exit(code)


def story():
    found(3)
    must(2, "settings", "--copy-rate", "1KiB")
    for index in range(8):
        must(2, "put", f"a{index}", os.urandom(30000).hex())
    kill(1)
    shutil.rmtree(data(1))
    start(1)
    end = time.time() + 60
    while "lost disk" not in at(2, "status")[1]:
        if time.time() > end:
            raise RuntimeError("the refill did not begin")
        time.sleep(0.5)
    time.sleep(5)
    must(2, "put", "a", "1")
    if "lost disk" not in must(2, "status"):
        raise RuntimeError("the refill is over already")
    (kill if os.environ.get("HOW") == "kill" else cut_power)(2)
    start(2)
    value = read(3, "a", seconds=60)
    print("after n2's start, a is", value, "\nalarms:", alarms(3))
    return value != "1"


run(story)
