#!/usr/bin/env python3
# Three nodes, as in the manual, have disks under half full. One gives its disk up, as after `tessera check`,
# `node disown`, or a journal that is damaged or old. The data that it sets aside stays on the same disk as its
# refill.
#
# What must happen: the node is refilled (promise 8), or an alarm says what to delete.
#
# CONTROL=1 has disks a fifth full.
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

for n in (1, 2, 3): serve(n, "abc"[n - 1], "--small", "--disk-quota", "256MiB")
must("init", "--ranges", 8, via=(1, 2, 3))
must("settings", "--range-size", "1GiB", via=(1, 2, 3))
rows = 50 if os.environ.get("CONTROL") else 120
for row in range(rows): must("txn", input=f"put acct/{row * 100_000_000 // rows:08} {base64.b64encode(os.urandom(750_000)).decode()}\n")
time.sleep(3)
print(f"each disk of 256 MiB has {rows} MB of rows")
must("node", "disown", "n3")  # What `tessera check` does to a damaged replica.
is_whole = lambda: not any(held["moving"] for held in status()["ranges"])
whole = until(is_whole, 90)
print("every range has three replicas again" if whole else f"90 s later {sum(held['moving'] for held in status()['ranges'])} ranges still have two replicas")
print(*must("status").partition("MOVES")[2].splitlines()[:7], sep="\n")
print(*[line for line in open(f"{DIR}/n3.log") if "aside" in line][-1:])
sys.exit(0 if whole else 1)
