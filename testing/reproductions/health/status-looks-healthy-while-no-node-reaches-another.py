#!/usr/bin/env python3
# The nodes cannot reach each other's peer ports, as after a wrong firewall rule, but the operator reaches all of
# them. Nothing commits, and the map cannot change, so it flags no node. Here the peers talk through relays, which
# stop passing bytes.
#
# What must happen: `tessera status` does not look as it did in health.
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
is_cut = False
def relay(n):
    def pump(source, sink):
        try:
            while data := source.recv(65536):
                if not is_cut: sink.sendall(data)
        except OSError: pass
        source.close(); sink.close()
    listener = socket.create_server(("127.0.0.1", PORT + 30 + n))
    while True:
        near, _ = listener.accept()
        try: far = socket.create_connection(("127.0.0.1", PORT + 3 * n + 1))
        except OSError: near.close(); continue
        for ends in ((near, far), (far, near)): threading.Thread(target=pump, args=ends, daemon=True).start()
for n, zone in enumerate("abc", 1):
    threading.Thread(target=relay, args=(n,), daemon=True).start()
    serve(n, zone, "--peer-advertise", f"127.0.0.1:{PORT + 30 + n}")
must("init", "--ranges", 2); must("put", "acct/1", 1)
time.sleep(3)
def view():
    seen = status("--probe")
    return sorted(seen), [(node["health"], node.get("flag")) for node in seen["nodes"]], [sorted(held) for held in seen["ranges"]]
healthy, is_cut = view(), True
codes = [tessera("put", "acct/1", 2)[0] for _ in range(3)]
if 0 in codes: print("a put went through"); sys.exit(2)
print(must("status"))
print(f"\nthree puts exited with {codes}; status", "is as it was in health" if view() == healthy else "has changed")
sys.exit(1 if view() == healthy else 0)
