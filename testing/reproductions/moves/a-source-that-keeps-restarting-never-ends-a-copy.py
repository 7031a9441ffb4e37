#!/usr/bin/env python3
# n1 is dead, and n3 needs a copy of a range of 50 MB. Its only source, n2, is killed whenever it has given a tenth of that.
# Meanwhile audited transfers run, and rows on both sides of the copy's cursor are written and deleted.
#
# What must happen: the copy ends, the audit passes, and `tessera check` finds that all replicas agree.
import atexit, base64, json, os, random, shutil, signal, subprocess as sp, sys, tempfile, threading, time, urllib.request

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
def count(event): return int(metrics(3).get(f'tessera_events_total{{event="{event}"}}', 0))
def copied(): return metrics(3).get("tessera_copy_bytes", 0)
def answers(n):
    try: return bool(metrics(n))
    except OSError: return False

ROWS, LIVES_MAX = 500, 40
for n in (1, 2, 3): serve(n, "z", "--small")
must("init", "--ranges", 1, via=(1, 2, 3))
must("settings", "--autopilot", "paused", "--copy-rate", "4MiB")
# The backlog of a small node has no room for what n3 misses.
nodes[3].kill()
noise = lambda size: base64.b64encode(os.urandom(size)).decode()
for first in range(0, ROWS, 5): must("txn", input="".join(f"put row/{row:03} {noise(75_000)}\n" for row in range(first, first + 5)))
transfers = ["tessera", "bench", "transfer", "--any-cluster", "--accounts", 2000, "--rate", 200]
must(*transfers[1:], "--seconds", 15)
serve(3, "z", "--small")
if not until(lambda: answers(3) and copied() > 2e6, 60): print("n3 takes no copy"); sys.exit(2)
nodes[1].kill()
# It may have copied the system range too.
before = count("copy_installed")
def is_installed(): return count("copy_installed") > before

stop, written = False, []
def write():
    while not stop:
        one, other = (f"row/{random.randrange(ROWS):03}/{random.randrange(2)}" for _ in range(2))
        written.append(tessera("txn", f"put {one} {noise(30)}", f"delete {other}", via=(2, 3))[0] == 0)
writers = [threading.Thread(target=write, daemon=True) for _ in range(3)]
for writer in writers: writer.start()
bench = spawn([*transfers, "--seconds", 60, "--timeout", 120, "--addr", f"{addr(2)},{addr(3)}"], "bench")
lives = 0
while not is_installed() and lives < LIVES_MAX:
    readings = [copied()]
    def has_given_a_tenth():
        readings.append(copied())
        return is_installed() or readings[-1] > min(readings) + 5e6
    if not until(has_given_a_tenth, 60): break
    nodes[2].kill(); nodes[2].wait()
    serve(2, "z", "--small")
    lives += 1
installed, abandoned, during = count("copy_installed") - before, count("copy_abandoned"), sum(written)
print(f"n2 was killed {lives} times, and {during} rows were written; n3 abandoned {abandoned} copies, and installed {installed}")
stop = True
if not installed: sys.exit(1)
for writer in writers: writer.join()
audit = bench.wait()
print(*open(f"{DIR}/bench.log").readlines()[-12:], sep="", end="")
serve(1, "z", "--small")
checks = []
until(lambda: checks.append(tessera("check")) or checks[-1][0] in (0, 9), 90)
print(checks[-1][1], end="")
print(f"the audit exits with {audit} and the check with {checks[-1][0]}; n3 has installed {count('copy_installed') - before} copies")
sys.exit(0 if audit == 0 and checks[-1][0] == 0 else 1)
