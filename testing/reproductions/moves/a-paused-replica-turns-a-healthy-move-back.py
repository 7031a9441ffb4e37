#!/usr/bin/env python3
# The node that is being drained freezes for 12 s, as a failing host does. The newcomer copies from another
# replica, and is well throughout.
#
# What must happen: the move goes on. The node that wakes does not turn it back because the newcomer "did not
# answer".
#
# CONTROL=1 pauses for 6 s.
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

for n in (1, 2, 3): serve(n, "abc"[n - 1], "--small")
must("init", "--ranges", 1, via=(1, 2, 3))
must("settings", "--autopilot", "paused")
value = base64.b64encode(os.urandom(750_000)).decode()
for row in range(30): must("txn", input=f"put acct/{row} {value}\n")
# This stands for any copy that takes minutes.
must("settings", "--copy-rate", "100KiB")
serve(4, "a", "--small")
if not until(lambda: len(status()["nodes"]) == 4, 20): sys.exit(2)
spawn(["tessera", "node", "drain", "n1", "--addr", addr(2)], "drain")
if not until(lambda: any(move["range"] == 1 for move in status()["moves"]), 30): sys.exit(2)
for pause in range(1, 11):
    time.sleep(1)
    nodes[1].send_signal(signal.SIGSTOP)
    time.sleep(6 if os.environ.get("CONTROL") else 12)
    nodes[1].send_signal(signal.SIGCONT)
    time.sleep(2)
    if turned_back := status().get("turned_back"):
        print(*[line for line in open(f"{DIR}/n1.log") if addr(4, 1) in line][-2:], sep="", end="")
        print(f"after pause {pause} of n1, while n4 never stopped:", *turned_back)
        sys.exit(1)
print("the copy went on through ten pauses of n1")
