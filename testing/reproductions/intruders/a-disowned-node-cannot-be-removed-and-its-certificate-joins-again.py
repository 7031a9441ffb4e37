#!/usr/bin/env python3
# A machine is gone, and the operator gives its disk up with `tessera node disown`, and later asks to remove the
# node. Whoever has the machine then tries to join again with its certificate.
#
# What must happen: `tessera node remove NAME` voids the name of a node that was disowned, also after the map has
# dropped it, so that the certificate is given no rows.
#
# With CONTROL=1 the node is drained and not disowned.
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

os.chdir(DIR)
def cert(*words): sp.run(["tessera", "cert", *words], check=True, stdout=sp.DEVNULL)
cert("ca"); cert("admin", "alice")
os.environ["TESSERA_CERTS"] = f"{DIR}/certs/alice"
ZONES = dict(enumerate("abca", 1))
for n in ZONES:
    cert("node", f"n{n}", "--host", "127.0.0.1")
    serve(n, ZONES[n], "--certs", f"certs/n{n}")
must("init", "--ranges", 4, via=ZONES)
for quarter in range(4): must("put", f"acct/{25 * quarter:02}000001", "written-before")
nodes[4].kill(); nodes[4].wait(); time.sleep(2)

must("node", "drain" if CONTROL else "disown", "n4")
print("node remove n4:", tessera("node", "remove", "n4"))
if not until(lambda: not any(held["moving"] or "n4" in held["replicas"] for held in status()["ranges"]), 60): sys.exit(2)
time.sleep(2)
print("status lists", [node["name"] for node in status()["nodes"]], "; node remove n4 again:", tessera("node", "remove", "n4"))
for quarter in range(4): must("put", f"acct/{25 * quarter:02}000001", "written-after-n4-was-gone")

shutil.rmtree("n4")
serve(4, "a", "--certs", "certs/n4", "--listen", addr(7))
has_rows = lambda: sp.run(["grep", "-rqa", "written-after-n4-was-gone", "n4"], stderr=sp.DEVNULL).returncode == 0
until(lambda: nodes[4].poll() is not None or has_rows(), 30)
time.sleep(3)
held = sum("n4" in held["replicas"] for held in status()["ranges"])
print(f"n4's certificate, at another address: exit code {nodes[4].poll()}, {held} ranges, later rows on its disk: {has_rows()}")
sys.exit(1 if has_rows() or held else 0)
