#!/usr/bin/env python3
# An admin sends `Admin.Change { condemn: 4294967295 }`, the highest number that a node can have.
#
# What must happen: the answer is NOT_FOUND, as for any other unknown number, and the node that is asked stays up.
#
# It needs `curl` with HTTP/2. CONTROL=1 names node 99.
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

os.environ["RUST_BACKTRACE"] = "0"
for n in (1, 2, 3): serve(n, "abc"[n - 1], "--small")
must("init", via=(1, 2, 3))
number = b"\x63" if os.environ.get("CONTROL") else b"\xff\xff\xff\xff\x0f"
message = bytes([9 << 3]) + number  # ChangeRequest { condemn: 4294967295 }
sp.run(["curl", "--silent", "--max-time", "15", "--http2-prior-knowledge", "--header", "content-type: application/grpc", "--data-binary", "@-",
        f"http://{addr(1)}/tessera.v1.Admin/Change"], input=b"\0" + len(message).to_bytes(4, "big") + message, stdout=sp.DEVNULL)
time.sleep(2)
log = open(f"{DIR}/n1.log").read()
if "replaces member" not in log and "panicked" not in log: print("the call did not arrive"); sys.exit(2)
print(log[log.rfind("\n", 0, log.find("panicked")):][:300] if "panicked" in log else log.splitlines()[-1])
print("n1 runs" if nodes[1].poll() is None else f"n1 ended with code {nodes[1].poll()}")
sys.exit(0 if nodes[1].poll() is None else 1)
