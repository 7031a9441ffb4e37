#!/usr/bin/env python3
"""A range is on A, B and C. W is asked to give up A's disk, as `tessera check`, `tessera node disown` without
--force, or a start of A on the wrong folder ask. B and C say that they are fit. The change has to wait, because
W is still writing another epoch, and then W is paused. The command ends as unknown, and the map shows no
change. B's machine dies for good, and the range goes on with A and C. W wakes half a minute later. Three nodes
of the system range stand still for a second, so that the other epoch takes long enough to aim the pause at it.

What must happen: W does not make the change on B's old word (R16), and the confirmed balance can still be read.

With CONTROL=1, B dies before W is asked.
"""
import json, os, shutil, signal, subprocess, sys, tempfile, time

port, folder = os.environ.get("PORT", "11000"), tempfile.mkdtemp()
dev = subprocess.Popen(["tessera", "dev", "--nodes", "7", "--ranges", "1", "--dir", folder, "--base-port", port], stdout=-3, stderr=-3)

def command(node, *words):
    return subprocess.Popen(["tessera", "--addr", node["addr"], *words], stdout=-1, stderr=-2, text=True)

def run(node, *words):
    return (started := command(node, *words)).communicate()[0].strip(), started.returncode

def main():
    for _ in range(300):
        if os.path.exists(f"{folder}/cluster.json"):
            break
        time.sleep(0.2)
    else:
        return 2
    nodes = json.load(open(f"{folder}/cluster.json"))["nodes"]
    data, system = ([node for node in nodes if node["name"] in it["replicas"]] for it in json.loads(run(nodes[0], "status", "--json")[0])["ranges"])
    a, b, c = data
    w = next(node for node in reversed(nodes) if node not in data)
    held = [node for node in system if node not in (b, c, w)][:3]
    if run(w, "put", "alice", "100")[1]:
        return 2
    time.sleep(2)
    def ask(*words):
        asked = command(w, *words)
        while words[1].strip("-").split("-")[0] not in open(w["log"]).read() and asked.poll() is None:
            time.sleep(0.002)
        return asked
    try:
        if os.environ.get("CONTROL"):
            os.kill(b["pid"], signal.SIGKILL)
        for node in held:
            os.kill(node["pid"], signal.SIGSTOP)
        other = ask("settings", "--moves-per-node", "5")
        disown = ask("node", "disown", a["name"])
        time.sleep(0.5)
        os.kill(w["pid"], signal.SIGSTOP)
        for node in held:
            os.kill(node["pid"], signal.SIGCONT)
        time.sleep(3)
        if not os.environ.get("CONTROL"):
            os.kill(b["pid"], signal.SIGKILL)
        time.sleep(30)
        other.communicate()
        print("the command said:", disown.communicate()[0].strip().splitlines()[-1])
        print(f"{b['name']} has been dead for 30 s; alice has", run(c, "get", "alice")[0])
        if run(c, "put", "alice", "250")[1]:
            return 2
        print("alice is set to 250, which is confirmed")
    finally:
        os.kill(w["pid"], signal.SIGCONT)
    time.sleep(10)
    end = time.time() + 60
    while (answer := run(c, "get", "alice"))[1] and time.time() < end:
        time.sleep(1)
    print(run(c, "status")[0])
    print(f"after {w['name']} has woken, alice has: {answer[0]}")
    return 0 if answer == ("250", 0) else 1

try:
    sys.exit(main())
finally:
    dev.terminate(); dev.wait(); shutil.rmtree(folder)
