#!/usr/bin/env python3
# A node's disk stalls, so that it refuses every call and its peers do without it. If it still says that it is
# ready, the script stops a second replica, as a supervisor that counts ready nodes would.
#
# What must happen: a node that refuses every call is not ready.
#
# It needs root, for a loop device and fsfreeze. With CONTROL=1 the disk does not stall.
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

shell = lambda line: sp.run(line, shell=True, capture_output=True).returncode == 0
if not shell(f"cd {DIR} && mkdir n3 && truncate -s 1G image && mkfs.ext4 -q image && mount -o loop image n3"): print("cannot mount a loop device"); sys.exit(2)
@atexit.register
def unmount():
    shell(f"fsfreeze -u {DIR}/n3"); nodes[3].kill(); nodes[3].wait(); shell(f"umount {DIR}/n3")
for n, zone in enumerate("abc", 1): serve(n, zone)
must("init", "--ranges", 4)
spawn(["tessera", "bench", "transfer", "--any-cluster", "--accounts", 1000, "--rate", 100, "--seconds", 100, "--addr", addr(1)], "bench")
time.sleep(3)
if not CONTROL and not shell(f"fsfreeze -f {DIR}/n3"): sys.exit(2)
time.sleep(15); before = metrics(3); time.sleep(15); after = metrics(3)
answers = {name.split('"')[1]: after[name] - before[name] for name in after if name.startswith("tessera_answers_total") and after[name] > before[name]}
is_ready = bool(page(3, "/readyz"))
print(f"n3's answers in 15 s: {answers}; ready: {is_ready}; tessera_serving: {after['tessera_serving']:.0f}")
if not is_ready: sys.exit(0)
nodes[2].terminate(); nodes[2].wait()
code, text = tessera("put", "acct/1", 1)
print(f"all three were ready, so n2 is stopped. A put exits with {code}: {text}")
sys.exit(0 if code == 0 else 1)
