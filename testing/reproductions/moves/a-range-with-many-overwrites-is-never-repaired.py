#!/usr/bin/env python3
# A range of 70 MB takes up to 20 MB of overwrites a second, and one of its replicas dies. The newcomer keeps up
# with all those writes, and its rows come steadily at the `--copy-rate`, so the copy needs about a minute.
#
# What must happen: a copy whose taker keeps up with the writes ends, and the range has three replicas again.
#
# CONTROL=1 has no writes.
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

import threading
for n in (1, 2, 3): serve(n, "z", "--block-cache", "64MiB")
must("init", "--ranges", 1, via=(1, 2, 3))
must("settings", "--repair-after", "2s", "--balance", "paused", "--split", "paused", "--copy-rate", "2MiB")
value = base64.b64encode(os.urandom(750_000)).decode()
put = lambda key: tessera("txn", input=f"put {key} {value}\n", via=(1, 2))[0] == 0
if not all(put(f"cold/{row}") for row in range(60)): sys.exit(2)
stop, written, began = False, [], time.time()
def write(key):  # Together 20 MB a second, always to the same ten keys.
    count = 0
    while not stop:
        written.append(put(f"hot/{key}"))
        count += 1
        time.sleep(max(0, began + count / 2 - time.time()))
for key in range(0 if os.environ.get("CONTROL") else 10): threading.Thread(target=write, args=(key,), daemon=True).start()
nodes[3].kill()
serve(4, "z", "--block-cache", "64MiB")
seen = []
def is_repaired():
    now = status("--probe", via=(1,))
    for move in now["moves"]:
        if move["range"] == 1 and move["copy"]: seen.append(move["copy"])
    return "n3" not in now["ranges"][0]["replicas"]
repaired = until(is_repaired, 140)
stop = True
time.sleep(1)
print(f"the range took {sum(written) / (time.time() - began):.1f} MB of writes a second")
for copy, after in zip(seen, seen[1:]):
    if after["bytes"] < copy["bytes"]: print(f"a copy was given up at {copy['bytes'] >> 20} of {copy['bytes_expected'] >> 20} MiB, with {copy['seconds_left']} s to go and {copy['tail_bytes'] >> 20} MiB of writes taken; paced by {copy['bottleneck']}")
print(*status("--probe", via=(1,)).get("turned_back", []), sep="\n")
print(f"after {time.time() - began:.0f} s the range is on", *status(via=(1,))["ranges"][0]["replicas"], "and n3 is dead")
sys.exit(0 if repaired else 1)
