#!/usr/bin/env python3
# Three nodes are in three zones, and two more are added to zone a. Then zone a is lost for good. The manual says
# that any one zone can be lost.
#
# What must happen: the system range has grown to five replicas only if no zone then holds a majority of them, so
# the map can still change.
#
# With CONTROL=1 the fifth node is in zone b.
import atexit, json, os, shutil, signal, subprocess as sp, sys, tempfile, time, urllib.request

PORT, DIR, nodes, spawned = int(os.environ.get("PORT", 11000)), tempfile.mkdtemp(), {}, []
CONTROL = bool(os.environ.get("CONTROL"))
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
    nodes[n] = spawn(["tessera", "serve", "--small", "--name", f"n{n}", "--zone", zone, "--data-dir", f"{DIR}/n{n}", "--listen", addr(n),
                      "--join", ",".join(addr(seed, 1) for seed in (1, 2, 3)), *flags], f"n{n}")
def tessera(*words, via=(1, 2, 3), timeout=90):
    words = ["tessera", *map(str, words), "--addr", ",".join(map(addr, via))]
    try: done = sp.run(words, stdout=sp.PIPE, stderr=sp.STDOUT, text=True, timeout=timeout)
    except sp.TimeoutExpired as late: return None, (late.stdout or b"").decode()
    return done.returncode, done.stdout.strip()
def must(*words, **options):
    code, text = tessera(*words, **options)
    if code != 0: print(f"could not run `tessera {' '.join(map(str, words))}`: {text[-600:]}"); sys.exit(2)
    return text
def status(*flags, via=(1, 2, 3)): return json.loads(must("status", "--json", *flags, via=via).splitlines()[-1])
def until(test, seconds):
    end = time.time() + seconds
    while not test():
        if time.time() > end: return False
        time.sleep(0.5)
    return True
def page(n, path):
    try: return urllib.request.urlopen(f"http://{addr(n, 2)}{path}", timeout=5).read().decode()
    except OSError: return ""
def metrics(n):
    return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in page(n, "/metrics").splitlines() if line and line[0] != "#")}

ZONES = dict(enumerate("abc", 1))
for n in ZONES: serve(n, ZONES[n])
must("init", "--ranges", 6)
def is_settled():
    seen = status()
    return [node["state"] for node in seen["nodes"]] == ["active"] * len(ZONES) and not seen["moves"]
for n, zone in ((4, "a"), (5, "b" if CONTROL else "a")):
    ZONES[n] = zone; serve(n, zone)
    if not until(is_settled, 40): sys.exit(2)
time.sleep(5); until(is_settled, 20)
layout = ["".join(sorted(ZONES[int(name[1:])] for name in held["replicas"])) for held in status()["ranges"]]
print("the data ranges are in zones", *layout[:-1], "and the system range in", layout[-1], "; warnings:", status("--probe").get("warnings"))

for n in ZONES:
    if ZONES[n] == "a": nodes[n].kill()
print("zone a is lost for good; a put exits with", tessera("put", "acct/1", 1, via=(2, 3))[0])
serve(6, "d")
joined = until(lambda: page(6, "/readyz"), 60)
print("a new node in a new zone", "has joined" if joined else "has not joined after 60 s")
code, text = tessera("settings", "--moves-per-node", 5, via=(2, 3))
print(f"a change of the map exits with {code}.", text.splitlines()[-1] if code else "")
sys.exit(0 if joined and code == 0 else 1)
