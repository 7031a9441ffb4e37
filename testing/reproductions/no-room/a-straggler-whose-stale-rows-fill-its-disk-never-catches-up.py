#!/usr/bin/env python3
# The disks of three nodes fill up, and one node is stopped, as the manual advises. The rows are deleted, and
# writes go on for longer than the backlog lasts. The node starts again. The range now has 40 MB, but the node's
# disk of 256 MiB still holds the deleted rows, and there is no other node to take its place.
#
# What must happen: the node catches up.
#
# With CONTROL=1 the node is stopped after the deletes. It takes a copy all the same.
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

FLAGS = ("--small", "--disk-quota", "256MiB")
for n in (1, 2, 3): serve(n, "abc"[n - 1], *FLAGS)
must("init", "--ranges", 1, via=(1, 2, 3))
must("settings", "--range-size", "1GiB", via=(1, 2, 3))
def is_taken(key, size):
    value = base64.b64encode(os.urandom(max(1, size * 3 // 4))).decode()
    return tessera("txn", input=f"put {key} {value}\n")[0] == 0
rows = 0
while is_taken(f"old/{rows:04}", 1_000_000): rows += 1
print(f"the disks are full at {rows} MB of rows")
def stop(): nodes[3].terminate(); nodes[3].wait()
if not os.environ.get("CONTROL"): stop()
for first in range(0, rows + 1, 100):
    must("txn", *(f"delete old/{row:04}" for row in range(first, first + 100)))
if not until(lambda: is_taken("new/0", 1), 40): sys.exit(2)
if os.environ.get("CONTROL"): time.sleep(5); stop()
for row in range(40): until(lambda: is_taken(f"new/{row}", 1_000_000), 20) or sys.exit(2)
print("all of them were deleted, and 40 MB of new rows were written; n3 starts again")
time.sleep(4)
serve(3, "c", *FLAGS)
time.sleep(5)
def is_whole(): return all(node["health"] == "serving" for node in status("--probe")["nodes"])
whole = until(is_whole, 65)
print(must("status"))
writes = is_taken("new/0", 1)
print("n3 has caught up:", whole, "\na put is taken:", writes, "\ncopies that n3 had no room for:", metrics(3)['tessera_events_total{event="no_room_for_copy"}'])
sys.exit(0 if whole and writes else 1)
