#!/usr/bin/env python3
# Nodes advertise host names, as in the manual. The first of the two name servers dies, as it does when its zone
# is lost. Every name still resolves, after the resolver's default wait of five seconds. One node is dead with its
# zone, and a second restarts.
#
# What must happen: the two nodes that are up connect, and commit.
#
# It needs root, for name servers on port 53 in network and mount namespaces of its own. With CONTROL=1 the first
# name server stays up.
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

import socket, threading
if not os.environ.get("INSIDE"):
    if sp.run(["unshare", "-mn", "true"]).returncode: sys.exit(2)
    sys.exit(sp.run(["unshare", "-mn", sys.executable, __file__], env={**os.environ, "INSIDE": "1"}).returncode)
os.chdir(DIR)
with open("resolv.conf", "w") as conf: conf.write("nameserver 127.0.0.53\nnameserver 127.0.0.54\n")
if sp.run("ip link set lo up && mount --bind resolv.conf /etc/resolv.conf", shell=True).returncode: sys.exit(2)
dead = set()
def name_server(ip):
    port = socket.socket(type=socket.SOCK_DGRAM); port.bind((ip, 53))
    while True:
        query, asker = port.recvfrom(512)
        question = query[12:query.index(0, 12) + 5]
        record = b"\xc0\x0c\0\1\0\1\0\0\0\x1e\0\4\x7f\0\0\1" if question[-3] == 1 else b""
        if ip not in dead: port.sendto(query[:2] + b"\x81\x80\0\1\0" + bytes([bool(record)]) + b"\0\0\0\0" + question + record, asker)
for ip in ("127.0.0.53", "127.0.0.54"): threading.Thread(target=name_server, args=(ip,), daemon=True).start()
def start(n): serve(n, "abc"[n - 1], "--peer-advertise", f"db{n}.internal:{PORT + 3 * n + 1}")
for n in (1, 2, 3): start(n)
must("init", "--ranges", 2); must("put", "acct/1", 1)

nodes[1].kill()
if not CONTROL: dead.add("127.0.0.53")
began = time.time()
print(f"zone a is lost. db3.internal is {socket.gethostbyname('db3.internal')}, found in {time.time() - began:.1f} s")
must("put", "acct/1", 2)
nodes[2].terminate(); nodes[2].wait(); start(2); began = time.time()
commits = lambda: tessera("put", "acct/1", 3)[0] == 0
healed = until(commits, 90)
print(f"{time.time() - began:.0f} s after n2's restart, a put", "commits" if healed else "still fails")
if not healed:
    dead.clear()
    print("with the first name server back, it", "commits" if until(commits, 20) else "still fails")
sys.exit(0 if healed else 1)
