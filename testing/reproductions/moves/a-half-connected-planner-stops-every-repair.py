#!/usr/bin/env python3
# The first replica of the system range, which is the first to plan, can reach only the second. The six other
# nodes all reach each other, so every range has a majority, and the map takes operators' changes.
#
# What must happen: repairs and drains go on.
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

for n in range(1, 8): serve(n, "abc"[(n - 1) % 3], "--small")
must("init", "--ranges", 6, via=range(1, 8))
must("settings", "--repair-after", "5s")
ranges = lambda: status(via=(first_other,))["ranges"]
first, second, *rest = writers = sorted(int(name[1:]) for name in status()["ranges"][-1]["replicas"])
first_other = rest[0]
holds = lambda n: sum(f"n{n}" in range["replicas"] for range in ranges())
# A node that shares no range with the first writer, or as few as can be.
victim = min((n for n in nodes if n not in writers), key=lambda n: sum({f"n{n}", f"n{first}"} <= set(r["replicas"]) for r in ranges()))
print(f"the system range is on {writers}, and n{victim} holds {holds(victim)} ranges")
if not os.environ.get("CONTROL"):
    for n in nodes:
        if n not in (first, second): link(first, n, False)
    print(f"n{first} now reaches only n{second}. All the others reach each other")
time.sleep(3)
nodes[victim].kill()
print(f"n{victim} is killed, and repair-after is 5 s")
repaired = until(lambda: not holds(victim), 45)
print(f"45 s later it still holds {holds(victim)} ranges" if not repaired else "its ranges were repaired")
code, text = tessera("node", "drain", f"n{victim}", via=(first_other,), timeout=60)
print("`tessera node drain`:", "has not ended after 60 s" if code is None else f"exit {code}", "\n  " + text.strip().splitlines()[-1])
print("meanwhile the map takes an operator's change: exit", tessera("settings", "--moves-per-node", 5, via=(first_other,))[0])
print(must("status", via=(first_other,)))
if not repaired:
    link(first, second, False)
    began = time.time()
    print(f"with n{first} cut off altogether, the drain ends: {until(lambda: not holds(victim), 30)}, in {time.time() - began:.0f} s")
sys.exit(0 if repaired and code == 0 else 1)
