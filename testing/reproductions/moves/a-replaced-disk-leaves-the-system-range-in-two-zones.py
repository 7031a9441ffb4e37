#!/usr/bin/env python3
# The only node of zone c is down for longer than `repair-after`, so its replicas go to the other zones. It
# returns on a new disk.
#
# What must happen: every range, the system range too, is in three zones again.
#
# PAUSED=1 pauses `balance`; docs/operations.md says that lost disks are looked after whatever is paused. With
# CONTROL=1 the node returns on its own disk.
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

ZONES = dict(enumerate("abca", 1))
for n in ZONES: serve(n, ZONES[n], "--small")
must("init", "--ranges", 6, via=ZONES)
must("settings", "--repair-after", "3s", *(["--balance", "paused"] if os.environ.get("PAUSED") else []))
layout = lambda: ["".join(sorted(ZONES[int(name[1:])] for name in held["replicas"])) for held in status()["ranges"]]
show = lambda when: print(f"{when}: the data ranges are in zones", *layout()[:-1], "and the system range in", layout()[-1])
show("at first")
nodes[3].kill(); nodes[3].wait()
if not until(lambda: "c" not in "".join(layout()) and not status()["moves"], 60): sys.exit(2)
show("n3, the only node of zone c, has been down for longer than repair-after")
if not os.environ.get("CONTROL"): shutil.rmtree(f"{DIR}/n3")
serve(3, "c", "--small")
apart = until(lambda: set(layout()) == {"abc"} and not status()["moves"], 90)
show("it is back" if apart else "it has been back for 90 s, on a new disk")
print("`tessera status` warns:", status("--probe").get("warnings"))
for n in (1, 4): nodes[n].kill()
time.sleep(2)
code, text = tessera("settings", "--moves-per-node", 5)
print(f"zone a is lost. A change of the map: exit {code}.", text.strip().splitlines()[-1] if code else "")
print("a put: exit", tessera("put", "acct/1", 1)[0])
sys.exit(0 if apart and code == 0 else 1)
