#!/usr/bin/env python3
# Two of a range's three nodes die, so that `tessera_ranges_unavailable` rises and TesseraRangesUnavailable pages.
# Then the third dies too, and no node that is left holds the range.
#
# What must happen: the metric stays above 0 on some node, so that the alert goes on.
#
# PAUSED=1 pauses the autopilot first.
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

ZONES = dict(enumerate("abcabcabc", 1))
for n in ZONES: serve(n, ZONES[n])
must("init", "--ranges", 3, via=ZONES)
if os.environ.get("PAUSED"): must("settings", "--autopilot", "paused")
*ranges, system = status()["ranges"]
shared = lambda one, other: len(set(one["replicas"]) & set(other["replicas"]))
victim = min(ranges, key=lambda held: shared(held, system))
if shared(victim, system) > 2 or any(shared(victim, held) > 1 for held in ranges if held is not victim): print("the ranges overlap"); sys.exit(2)
live = set(ZONES)
def lose(names):
    for name in names: nodes[int(name[1:])].kill(); live.remove(int(name[1:]))
    time.sleep(20)
    unavailable = sum(metrics(n)["tessera_ranges_unavailable"] for n in live)
    code = tessera("put", victim["start"] + "0", 1, via=live)[0]
    print(f"{9 - len(live)} of range {victim['id']}'s nodes are dead: a put exits with {code}; tessera_ranges_unavailable is {unavailable:.0f} in all")
    return unavailable
if not lose(victim["replicas"][:2]): sys.exit(2)
sys.exit(0 if lose(victim["replicas"][2:]) else 1)
