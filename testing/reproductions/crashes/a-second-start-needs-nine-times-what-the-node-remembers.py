#!/usr/bin/env python3
"""Values of 1 MB are written, and the range then loses its majority, so n1 goes on remembering 300 MB of attempts.
It runs in about 750 MiB. It is restarted twice. The script stands in for a machine of LIMIT_MIB (default 2048):
it kills n1 when it has more.

What must happen: a start needs little more memory than the node had while it ran, so that n1 comes back.

The nodes forget later than usual here, so that a slow machine gets to 300 MB too. LIMIT_MIB=4000 is the
control.
"""

import json, os, re, shutil, subprocess, sys, tempfile, threading, time, urllib.request

try:
    import grpc
    from tessera._wire import tessera_pb2 as pb
except ImportError as error:
    print(error)
    sys.exit(2)

PORT, REMEMBERED_MIB, LIMIT_MIB = os.environ.get("PORT", "11000"), 300, int(os.environ.get("LIMIT_MIB", 2048))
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
    is_loading, running = False, memory_mib(n1, "VmHWM")
    [os.kill(node["pid"], 9) for node in (n2, n1)]
    if remembered < REMEMBERED_MIB:
        print(f"the load was too slow: n1 remembers only {remembered} MiB")
        sys.exit(2)
    time.sleep(4)
    lives = []
    for life in range(5):
        start(n1)
        began, peak, up_since = time.time(), 0, []

        def await_start(up_since=up_since, process=started[-1]):
            while process.poll() is None and not metric(n1, "tessera_record_bytes"):
                time.sleep(0.2)
            up_since.append(time.time())

        threading.Thread(target=await_start, daemon=True).start()
        while peak <= LIMIT_MIB and time.time() < (up_since[0] + 10 if up_since else began + 40):
            peak = memory_mib(n1, "VmHWM")
            time.sleep(0.01)
        started[-1].kill()
        started[-1].wait()
        lives.append(peak)
        if life > 0 and peak <= LIMIT_MIB:
            break
    print(f"n1 remembered {remembered} MiB, and had run in {running} MiB. Its starts took {lives} MiB; over {LIMIT_MIB} it was killed")
    sys.exit(1 if lives[-1] > LIMIT_MIB else 0)
finally:
    for process in started:
        process.kill()
        process.wait()
    dev.terminate()
    dev.wait()
    shutil.rmtree(folder)
