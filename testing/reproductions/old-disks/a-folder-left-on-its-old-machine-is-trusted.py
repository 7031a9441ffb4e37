#!/usr/bin/env python3
"""n3 is down. n2 is stopped, and its folder copied to another machine, where it waits. The operator rightly says
`node trust`, and Alice spends her 100. Later n1 is paused, and n2 starts on its first machine again, where its
folder and its anchor are as it left them. n3 starts too, and has never met n2's other life. The machines differ
here only in their anchors.

What must happen: nobody is told that Alice has 100.

    HOW=witnessed    the control: n3 is up during the move, so that nobody is trusted
    HOW=later        the same, and then n4 takes the place of n3 while n2 is down, and so never meets its other life
"""
import json, os, re, shutil, signal, subprocess, sys, tempfile, time

PORT, DIR, RUNNING, ANCHORS = int(os.environ.get("PORT", 11000)), tempfile.mkdtemp(), {}, set()


def addr(n, offset=0):
    return f"127.0.0.1:{PORT + 3 * (n - 1) + offset}"


def data(n):
    return f"{DIR}/n{n}/data"


def start(*nodes):
    for n in nodes:
        os.makedirs(f"{DIR}/n{n}", exist_ok=True)
        argv = ["tessera", "serve", "--name", f"n{n}", "--zone", f"z{min(n, 3)}", "--data-dir", data(n),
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
    for path in filter(os.path.exists, paths):
        os.remove(path)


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


def alarms(n):
    return [line for line in at(n, "status", seconds=15)[1].splitlines() if "ALARM" in line] or "none"


def label(n, name):
    """What the alarm calls the present start of that node."""
    end = time.time() + 30
    while not (found := re.search(rf"`tessera node trust {name} --life (\d+)`", str(alarms(n)))):
        if time.time() > end:
            raise RuntimeError(f"no alarm is about {name}")
        time.sleep(0.3)
    return found[1]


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


def replace_n3_by_n4():
    kill(2)
    start(4)
    must(4, "get", "alice")
    code, text = at(1, "node", "drain", "n3", seconds=120)
    if code != 0:
        raise RuntimeError(f"drain: {text}")
    time.sleep(4)
    kill(3, 4)
    start(2)


def story():
    is_replaced = os.environ.get("HOW") == "later"
    witnessed, third = is_replaced or os.environ.get("HOW") == "witnessed", 4 if is_replaced else 3
    found(3)
    must(1, "put", "alice", "100")
    time.sleep(4)
    if not witnessed:
        kill(3)
    [anchor] = anchors(2)
    kill(2, how=signal.SIGTERM)
    os.rename(data(2), data(2) + ".left")
    os.rename(anchor, anchor + ".left")
    ANCHORS.add(anchor + ".left")
    shutil.copytree(data(2) + ".left", data(2))
    start(2)
    time.sleep(6)
    if is_replaced:
        replace_n3_by_n4()
    elif witnessed:
        kill(3)
    else:
        must(1, "node", "trust", "n2", "--life", label(1, "n2"))
    must(1, "put", "alice", "0")
    cut_power(2)
    pause(1)
    shutil.rmtree(data(2))
    os.rename(data(2) + ".left", data(2))
    os.rename(anchor + ".left", anchor)
    start(2, third)
    alice = read(third, "alice", seconds=20)
    print("while n1 is paused, alice has", alice, "\nalarms:", alarms(third))
    wake(1)
    return alice == "100"


run(story)
