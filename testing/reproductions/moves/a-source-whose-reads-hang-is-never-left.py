#!/usr/bin/env python3
# n3's disk stops answering reads, as one with bad sectors does, while its journal's syncs go on. It is drained to
# n4, and every copy picks it as its source, although n1 and n2 have the same rows.
#
# What must happen: a copy that has got no rows for some seconds turns to another source, and the drain ends.
#
# It needs a C compiler. CONTROL=1 has no fault.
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

SHIM = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int file, void *to, size_t bytes, off_t at) {
    while (!access(getenv("READS_HANG"), F_OK)) usleep(100000);
    return syscall(SYS_pread64, file, to, bytes, at);
}
ssize_t pread64(int, void *, size_t, off64_t) __attribute__((alias("pread")));
"""
if sp.run(["cc", "-shared", "-fPIC", "-xc", "-o", f"{DIR}/shim.so", "-"], input=SHIM, text=True).returncode: sys.exit(2)
for n in (1, 2): serve(n, "abc"[n - 1], "--small")
os.environ.update(LD_PRELOAD=f"{DIR}/shim.so", READS_HANG=f"{DIR}/hang")
serve(3, "c", "--small")
del os.environ["LD_PRELOAD"]
must("init", "--ranges", 16, via=(1, 2, 3))
must("settings", "--repair-after", "5s", "--balance", "paused", "--merge", "paused")
value = base64.b64encode(os.urandom(150_000)).decode()
for row in range(160): must("txn", input=f"put acct/{row * 625_000 + 1:08} {value}\n")
time.sleep(3)
if not os.environ.get("CONTROL"): open(f"{DIR}/hang", "w")
print("n3's reads of table files now hang" if not os.environ.get("CONTROL") else "control: no fault")
serve(4, "c", "--small")
code, text = tessera("node", "drain", "n3", via=(1,), timeout=90) if until(lambda: len(status(via=(1,))["nodes"]) == 4, 20) else sys.exit(2)
print("`tessera node drain n3`:", "has not ended after 90 s" if code is None else f"exit {code}")
print(text[text.rfind("n3 still holds"):] if code is None else text.splitlines()[-1])
print("the ranges serve meanwhile:", [tessera("put", f"acct/{row * 6_250_000 + 2:08}", 1, via=(1,))[0] for row in range(16)] == [0] * 16)
print("sources that n4 left for being slow:", metrics(4)['tessera_events_total{event="slow_source_left"}'])
sys.exit(0 if code == 0 else 1)
