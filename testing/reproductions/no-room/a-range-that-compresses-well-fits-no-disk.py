#!/usr/bin/env python3
# A range of padded ledger rows takes about 50 MiB on each of three disks of 256 MiB, and far more before
# compression. One of its nodes is drained to an empty disk of the same size.
#
# What must happen: room is reckoned in bytes on the disk, and the drain ends.
#
# CONTROL=1 writes random rows, which take as much of the disk.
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
must("init", "--ranges", 1, via=(1, 2, 3))
must("settings", "--range-size", "1GiB", via=(1, 2, 3))
# Ledger rows of fixed width, mostly padding. The control writes as many bytes to the disk, but random ones.
for batch in range(25 if os.environ.get("CONTROL") else 550):
    value = lambda: base64.b64encode(os.urandom(7500 if os.environ.get("CONTROL") else 225)).decode().ljust(10_000, "_")
    must("txn", input="".join(f"put acct/00000001/ledger/{batch:016}/{row:016} {value()}\n" for row in range(180)))
time.sleep(6)
serve(4, "c", "--small", "--disk-quota", "256MiB")
if not until(lambda: len(status()["nodes"]) == 4, 20): sys.exit(2)
print("the range takes", status()["ranges"][0]["bytes"] >> 20, "MiB, and n4 is an empty disk of 256 MiB")
code, text = tessera("node", "drain", "n3", timeout=90)
print(*dict.fromkeys(line for line in text.splitlines() if "turned back" in line or "gave up" in line), sep="\n")
print("copies that n4 had no room for:", metrics(4)['tessera_events_total{event="no_room_for_copy"}'])
print("`tessera node drain n3`:", "has not ended after 90 s" if code is None else f"exit {code}")
sys.exit(0 if code == 0 else 1)
