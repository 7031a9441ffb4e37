#!/usr/bin/env python3
"""Values of 1 MB are written while n3 is down. Then the other two nodes are killed too, and n1 and n3 are started:
a majority. n1 remembers about 200 MB of attempts, and n3 needs their bodies before it may vote.

What must happen: no node grows by over 1 GB (promise 11).

The nodes forget later than usual here, so that a slow machine gets to 200 MB too; FENCE=250ms is the nodes'
default. CONTROL=1 starts n2 too, so that n3 needs few bodies.
"""

import json, os, re, shutil, subprocess, sys, tempfile, threading, time, urllib.request

try:
    import grpc
    from tessera._wire import tessera_pb2 as pb
except ImportError as error:
    print(error)
    sys.exit(2)

PORT, REMEMBERED_MIB, LIMIT_MIB = os.environ.get("PORT", "11000"), int(os.environ.get("REMEMBERED_MIB", 200)), 3000
FENCE = os.environ.get("FENCE", "10s")
# From 160 MiB on, a range takes only a few large values. So the rest go to 48 other ranges.
FIRST_RANGE_MIB, SPLITS = 155, [f"--split-at=b/{number:02}" for number in range(48)]
folder, started, is_loading, remembered = tempfile.mkdtemp(), [], True, 0


def connect(node):
    channel = grpc.insecure_channel(node["addr"], [("grpc.use_local_subchannel_pool", 1)])
    return channel.unary_unary("/tessera.v1.Store/Transact", pb.TransactRequest.SerializeToString, pb.TransactResponse.FromString)


def put(call, key, value):
    uuid = bytearray(int(time.time() * 1000).to_bytes(6, "big") + os.urandom(10))
    uuid[6] = uuid[6] & 15 | 0x70
    operation = pb.Operation(put=pb.Put(key=key, value=value))
    try:
        request = pb.TransactRequest(id=pb.RequestId(home_key=key, uuid=bytes(uuid)), operations=[operation])
        return call(request, timeout=3).outcome.verdict == pb.VERDICT_COMMITTED
    except grpc.RpcError:
        return False


def load(number):
    call = connect(nodes[number % 2])
    while is_loading:
        key = b"a/%d" % number if remembered < FIRST_RANGE_MIB else b"b/%02d" % number
        put(call, key, b"x" * 1_000_000) or time.sleep(0.05)


def metric(node, name):
    try:
        page = urllib.request.urlopen(f"http://{node['http'].removeprefix('http://')}/metrics", timeout=2).read().decode()
        return int(float(re.search(f"^{name} (.*)", page, re.M)[1]))
    except (OSError, TypeError):
        return 0


def memory_mib(node, field):
    return next((int(line.split()[1]) >> 10 for line in open(f"/proc/{node['pid']}/status") if line.startswith(field)), 0)


def start(node):
    started.append(subprocess.Popen(node["argv"], stdout=-3, stderr=-3))
    node["pid"] = started[-1].pid


dev = subprocess.Popen(["tessera", "dev", "--nodes", "3", *SPLITS, "--dir", folder, "--base-port", PORT, "--", "--fence", FENCE], stdout=-3, stderr=-3)
try:
    began = time.time()
    while not os.path.exists(f"{folder}/cluster.json"):
        time.sleep(0.2)
        if dev.poll() is not None or time.time() > began + 40:
            sys.exit(2)
    n1, n2, n3 = nodes = json.load(open(f"{folder}/cluster.json"))["nodes"]
    os.kill(n3["pid"], 9)
    time.sleep(1)
    for number in range(48):
        threading.Thread(target=load, args=[number], daemon=True).start()
    began = time.time()
    while (remembered := metric(n1, "tessera_record_bytes") >> 20) < REMEMBERED_MIB and time.time() < began + 40:
        time.sleep(0.05)
    is_loading = False
    [os.kill(node["pid"], 9) for node in (n2, n1)]
    if remembered < REMEMBERED_MIB:
        print(f"the load was too slow: n1 remembers only {remembered} MiB")
        sys.exit(2)
    time.sleep(4)
    [start(node) for node in (nodes[:2] if os.environ.get("CONTROL") else [n1])]
    began = time.time()
    while not metric(n1, "tessera_record_bytes") and time.time() < began + 30:
        time.sleep(0.2)
    before, began, peak, is_back = memory_mib(n1, "VmRSS"), time.time(), 0, []
    start(n3)

    def probe():
        while time.time() < began + 90 and not put(connect(n1), b"a/0", b"1"):
            time.sleep(0.2)
        is_back.append(time.time() - began)

    threading.Thread(target=probe, daemon=True).start()
    while not is_back and peak < LIMIT_MIB:
        peak = max(peak, memory_mib(n1, "VmRSS"))
        time.sleep(0.02)
    ending = f"the wait for a commit ended after {is_back[0]:.1f} s" if is_back else "there it was stopped"
    print(f"n1 remembered {remembered} MiB, and had {before} MiB after its start. When n3 came back, it grew to {peak} MiB; {ending}")
    sys.exit(1 if peak - before > 1000 or is_back[0] >= 90 else 0)
finally:
    for process in started:
        process.kill()
        process.wait()
    dev.terminate()
    dev.wait()
    shutil.rmtree(folder)
