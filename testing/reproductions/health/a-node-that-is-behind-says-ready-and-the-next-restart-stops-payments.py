#!/usr/bin/env python3
# The manual says to restart one node at a time, and to go on when /readyz says that it is ready. Here n1 misses
# many writes, and n2 is stopped as soon as n1 says that it is ready. If n1 is still behind then, only one replica
# executes, nothing can be forgotten, and payments are refused. The small nodes and the low copy rate stand for a
# node that has much to catch up with.
#
# What must happen: a node that has started is not ready until its replicas are current, and a rolling restart
# shows applications no error.
#
# With CONTROL=1 the script also waits for `tessera_replicas{condition="behind"}` to be 0.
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
must("init", "--ranges", 4)
must("settings", "--copy-rate", "1MiB")
def pay(seconds):
    text = tessera("bench", "transfer", "--any-cluster", "--accounts", 1000, "--skew", "uniform", "--rate", 400, "--row-bytes", 8000, "--seconds", seconds, "--timeout", 5)[1]
    return {line[:28].strip(): line[28:] for line in text.splitlines()}
behind = lambda: metrics(1).get('tessera_replicas{condition="behind"}')

nodes[1].terminate(); nodes[1].wait()
if pay(12).get("errors") != "0": print("payments failed with only n1 away"); sys.exit(2)
serve(1, "a"); began = time.time()
if not until(lambda: page(1, "/readyz") and not (CONTROL and behind()), 110): print("n1 did not get ready"); sys.exit(2)
print(f"n1 is ready {time.time() - began:.0f} s after its start, and behind in {behind():.0f} of 5 ranges")
nodes[2].terminate(); nodes[2].wait()
import threading
threading.Timer(26, serve, (2, "b")).start()
seen = pay(25)
print("with n2 stopped for 26 s:", {name: seen.get(name) for name in ("committed per second", "longest stall ms", "errors", "first error", "audit")})
sys.exit({"0": 0, None: 2}.get(seen.get("errors"), 1))
