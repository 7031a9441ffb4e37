#!/usr/bin/env python3
# n3 is drained, and cannot reach its successor n4. Every other link works, so the old and the new replica set
# each have all the majority that they need, and n4 copies from n1 or n2. The copy takes more than ten seconds.
#
# What must happen: a move is not turned back for silence while a majority of the range's replicas hears the
# newcomer.
#
# It needs user namespaces, `ip` and `nsenter`. CONTROL=1 cuts no link.
import os, sys
if not os.environ.get("INSIDE"):
    os.execvpe("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv], {**os.environ, "INSIDE": "1"})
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

# Each node gets a network of its own, so that single links can be cut.
hosts = {}
def shell(line, n=None):
    enter = ["nsenter", "--net", "--target", str(hosts[n].pid)] if n else []
    if sp.run([*enter, "sh", "-ec", line]).returncode: sys.exit(2)
def addr(n, offset=0): return f"10.9.0.{n}:{PORT + offset}"
def serve(n, zone, *flags):
    if not hosts: shell("ip link set lo up; ip link add hub type bridge; ip addr add 10.9.0.254/24 dev hub; ip link set hub up")
    hosts[n] = spawn(["unshare", "--net", "sleep", "600"], "hosts")
    until(lambda: os.readlink(f"/proc/{hosts[n].pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
    shell(f"ip link add to{n} type veth peer name eth netns {hosts[n].pid}; ip link set to{n} master hub up")
    shell(f"ip link set lo up; ip addr add 10.9.0.{n}/24 dev eth; ip link set eth up", n)
    nodes[n] = spawn(["nsenter", "--net", "--target", hosts[n].pid, "tessera", "serve", "--name", f"n{n}", "--zone", zone, "--insecure",
                      "--data-dir", f"{DIR}/n{n}", "--listen", addr(n), "--join", ",".join(addr(seed, 1) for seed in (1, 2, 3)), *flags], f"n{n}")
def link(one, other, works):
    for here, there in ((one, other), (other, one)):
        shell(f"ip route {'del' if works else 'add'} blackhole 10.9.0.{there}", here)

for n in (1, 2, 3): serve(n, "abc"[n - 1], "--small")
must("init", "--ranges", 1, via=(1, 2, 3))
must("settings", "--autopilot", "paused")
value = base64.b64encode(os.urandom(375_000)).decode()
for row in range(60): must("txn", input=f"put acct/{row} {value}\n")
# 30 MB at 2 MiB/s stand for any copy that takes more than 10 s.
must("settings", "--copy-rate", "2MiB")
serve(4, "c", "--small")
if not os.environ.get("CONTROL"): link(3, 4, False)
if not until(lambda: len(status()["nodes"]) == 4, 20): sys.exit(2)
code, text = tessera("node", "drain", "n3", timeout=120)
print("\n".join(dict.fromkeys(line for line in text.splitlines() if "turned back" in line or "gave up" in line)))
print("the last word on a copy:", *[line for line in text.splitlines() if " at " in line][-1:])
print("copies that n4 abandoned:", metrics(4)['tessera_events_total{event="copy_abandoned"}'])
print("`tessera node drain n3`:", "has not ended after 120 s" if code is None else f"exit {code}")
sys.exit(0 if code == 0 else 1)
