#!/usr/bin/env python3
# A copy finds room at its start, and runs short later. A range has one move at a time, and one of its replicas
# then dies, while an empty node stands by.
#
# What must happen: the move is turned back, wherever in the copy the shortage comes, and the range is repaired.
#
# CONTROL=1 gives the newcomer half as much room, so that the copy is short from its start.
import atexit, base64, json, os, shutil, signal, subprocess as sp, sys, tempfile, time, urllib.request

PORT, DIR, nodes, spawned = int(os.environ.get("PORT", 11000)), tempfile.mkdtemp(), {}, []
if not shutil.which("tessera"): print("tessera is not on PATH"); sys.exit(2)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))

@atexit.register
def clean_up():
    for process in spawned: process.kill(); process.wait()
    shutil.rmtree(DIR, ignore_errors=True)

def addr(n, offset=0): return f"127.0.0.1:{PORT + 3 * n + offset}"
def spawn(words, log):
    spawned.append(sp.Popen([str(word) for word in words], stdout=open(f"{DIR}/{log}.log", "a"), stderr=sp.STDOUT))
    return spawned[-1]
def serve(n, zone, *flags):
    nodes[n] = spawn(["tessera", "serve", "--name", f"n{n}", "--zone", zone, "--data-dir", f"{DIR}/n{n}", "--listen", addr(n),
                      "--join", ",".join(addr(seed, 1) for seed in (1, 2, 3)), *flags], f"n{n}")
def tessera(*words, via=(2,), timeout=60, input=None):
    words = ["tessera", *map(str, words), "--addr", ",".join(map(addr, via))]
    try: done = sp.run(words, stdout=sp.PIPE, stderr=sp.STDOUT, text=True, timeout=timeout, input=input)
    except sp.TimeoutExpired as late: return None, (late.stdout or b"").decode()
    return done.returncode, done.stdout
def must(*words, **options):
    code, text = tessera(*words, **options)
    if code != 0: print(f"could not run `tessera {' '.join(map(str, words))[:200]}`: {text[-600:]}"); sys.exit(2)
    return text
def status(*flags, via=(2,)): return json.loads(must("status", "--json", *flags, via=via))
def until(test, seconds):
    end = time.time() + seconds
    while not test():
        if time.time() > end: return False
        time.sleep(0.3)
    return True
def metrics(n):
    lines = urllib.request.urlopen(f"http://{addr(n, 2)}/metrics", timeout=5).read().decode().splitlines()
    return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines if line and line[0] != "#")}

for n in (1, 2, 3): serve(n, "z", "--small")
must("init", "--ranges", 1, "--split-at", "b", "--split-at", "c", via=(1, 2, 3))
must("settings", "--autopilot", "paused", "--repair", "on", "--repair-after", "5s")
put = lambda key, size: must("txn", input=f"put {key} {base64.b64encode(os.urandom(size * 3 // 4)).decode()}\n")
serve(4, "z", "--small", "--disk-quota", "128MiB" if os.environ.get("CONTROL") else "256MiB")
serve(5, "z", "--small")
def is_at_rest():
    now = status()
    return len(now["nodes"]) == 5 and not now["moves"] and all(node["state"] == "active" for node in now["nodes"])
if not until(is_at_rest, 30): sys.exit(2)
def place(index, *wanted):
    held = status()["ranges"][index]
    for leaver, newcomer in zip(set(held["replicas"]) - set(wanted), set(wanted) - set(held["replicas"])):
        must("range", "move", held["id"], "--from", leaver, "--to", newcomer)
    return held["id"]
place(0, "n1", "n2", "n4"), place(2, "n1", "n2", "n4")
middle = place(1, "n1", "n2", "n3")
for row in range(130): put(f"b/{row}", 1_000_000)
# As any node that is written to, n4 gets tables in level 0 that reach from its first range to its last.
for row in range(40): put(f"a/{row}", 50_000), put(f"c/{row}", 50_000)

code, text = tessera("range", "move", middle, "--from", "n1", "--to", "n4", timeout=60)
print("`tessera range move`:", "has not ended after 60 s" if code is None else f"exit {code}", "\n ", text.strip().splitlines()[-1])
nodes[3].kill()
repaired = until(lambda: "n3" not in status()["ranges"][1]["replicas"], 60)
print("n3 is killed, repair-after is 5 s, and n5 has all the room in the world")
print("the range is repaired" if repaired else "60 s later the range is not repaired", "and is on", *status()["ranges"][1]["replicas"])
print("copies that n4 had no room for:", metrics(4)['tessera_events_total{event="no_room_for_copy"}'], "\nmoves turned back:", status().get("turned_back"))
sys.exit(0 if repaired and code is not None else 1)
