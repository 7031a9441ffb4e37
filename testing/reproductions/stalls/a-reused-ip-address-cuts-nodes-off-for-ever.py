#!/usr/bin/env python3
# Nodes advertise host names, as in the manual. n2 and n3 restart on each other's IP addresses, as pods and DHCP
# machines may, and the name service is five seconds late. So each node that dials a name reaches the wrong node
# at first.
#
# What must happen: a connection that has reached another node is closed and dialled again, and the cluster
# commits once the names are right.
#
# It needs root, to put a hosts file of its own over /etc/hosts in a private mount namespace. TLS=1 uses
# certificates that share a wildcard host. With CONTROL=1 the names are right before the nodes start.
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

if not os.environ.get("INSIDE"):
    if sp.run(["unshare", "-m", "true"]).returncode: sys.exit(2)
    sys.exit(sp.run(["unshare", "-m", sys.executable, __file__], env={**os.environ, "INSIDE": "1"}).returncode)
os.chdir(DIR)
IPS, TLS = {n: f"127.0.0.{10 + n}" for n in (1, 2, 3)}, bool(os.environ.get("TLS"))
def publish():
    with open("hosts", "w") as hosts: hosts.write("127.0.0.1 localhost\n" + "".join(f"{ip} n{n}.db.internal\n" for n, ip in IPS.items()))
publish()
if sp.run(["mount", "--bind", "hosts", "/etc/hosts"]).returncode: sys.exit(2)
def addr(n, offset=0): return f"n{n}.db.internal:{PORT + offset}"
def cert(*words): sp.run(["tessera", "cert", *words], check=True, stdout=sp.DEVNULL)
if TLS:
    cert("ca"); cert("admin", "alice"); os.environ["TESSERA_CERTS"] = f"{DIR}/certs/alice"
    for n in IPS: cert("node", f"n{n}", "--host", os.environ.get("HOST", "*.db.internal").replace("N", str(n)))
def start(n):
    nodes[n] = spawn(["tessera", "serve", "--small", "--name", f"n{n}", "--zone", "abc"[n - 1], "--data-dir", f"n{n}", "--listen", f"{IPS[n]}:{PORT}",
                      "--advertise", f"n{n}.db.internal", *(["--certs", f"certs/n{n}"] if TLS else [])], f"n{n}")
for n in IPS: start(n)
must("init", "--ranges", 2); must("put", "acct/1", 1)

for n in (2, 3): nodes[n].terminate(); nodes[n].wait()
IPS[2], IPS[3] = IPS[3], IPS[2]
if CONTROL: publish()
for n in (2, 3): start(n)
time.sleep(5); publish(); began = time.time()
commits = lambda: tessera("put", "acct/1", 2)[0] == 0
healed = until(commits, 100)
print(f"the names have been right for {time.time() - began:.0f} s, and a put", "commits" if healed else "still fails")
if not healed:
    print("\n".join(tessera("explain")[1].splitlines()[:4]))
    for n in IPS: nodes[n].terminate(); nodes[n].wait(); start(n)
    print("after a restart of all nodes it", "commits" if until(commits, 20) else "still fails")
sys.exit(0 if healed else 1)
