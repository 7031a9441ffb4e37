#!/usr/bin/env python3
"""One client sends 500 legal transactions, 49 kB in all. Each appends one byte to the same four values of 1 MB.
Their votes are durable, so a node that is killed for running them runs them again at its next start. The script
stands in for machines of LIMIT_MIB (default 2048) under systemd: it kills a node that has more, and starts it
again 2 s later.

What must happen: such work is refused or paced. No node grows by over 1 GB (promise 11), and the cluster goes
on.

COUNT=20 is the control.
"""

import collections, json, os, shutil, subprocess, sys, tempfile, threading, time

try:
    import grpc
    from tessera._wire import tessera_pb2 as pb
except ImportError as error:
    print(error)
    sys.exit(2)

PORT, COUNT = os.environ.get("PORT", "11000"), int(os.environ.get("COUNT", 500))
LIMIT_MIB, SECONDS = int(os.environ.get("LIMIT_MIB", 2048)), int(os.environ.get("WATCH_SECONDS", 120))
KEYS = [b"a/list%d" % number for number in range(4)]
folder, restarted, kills, peak, is_over = tempfile.mkdtemp(), [], collections.Counter(), collections.Counter(), False


def request(*operations):
    uuid = bytearray(int(time.time() * 1000).to_bytes(6, "big") + os.urandom(10))
    uuid[6] = uuid[6] & 15 | 0x70
    return pb.TransactRequest(id=pb.RequestId(home_key=b"a/home", uuid=bytes(uuid)), operations=operations)


def put(node, key, value):
    with grpc.insecure_channel(node["addr"]) as channel:
        call = channel.unary_unary("/tessera.v1.Store/Transact", pb.TransactRequest.SerializeToString, pb.TransactResponse.FromString)
        try:
            return call(request(pb.Operation(put=pb.Put(key=key, value=value))), timeout=3).outcome.verdict == pb.VERDICT_COMMITTED
        except grpc.RpcError:
            return False


def burst():
    appends = [pb.Operation(append=pb.Append(key=key, suffix=b"x")) for key in KEYS]
    batch = pb.RequestBatch(requests=[pb.TaggedRequest(tag=tag, request=request(*appends)) for tag in range(COUNT)])
    print(f"sending one message of {batch.ByteSize()} bytes, once", flush=True)
    with grpc.insecure_channel(nodes[0]["addr"]) as channel:
        call = channel.stream_stream("/tessera.v1.Store/TransactStream", pb.RequestBatch.SerializeToString, pb.ResponseBatch.FromString)
        try:
            list(call(iter([batch]), timeout=30))
        except grpc.RpcError:
            pass


def supervise(node):
    while not is_over:
        time.sleep(0.02)
        try:
            used = int(open(f"/proc/{node['pid']}/statm").read().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20
        except OSError:
            continue
        peak[node["name"]] = max(peak[node["name"]], used)
        if used > LIMIT_MIB:
            os.kill(node["pid"], 9)
            kills[node["name"]] += 1
            print(f"{time.time() - began:5.0f} s: {node['name']} has {used} MiB, and is killed", flush=True)
            time.sleep(2)
            restarted.append(subprocess.Popen(node["argv"], stdout=-3, stderr=-3))
            node["pid"] = restarted[-1].pid


dev = subprocess.Popen(["tessera", "dev", "--nodes", "3", "--dir", folder, "--base-port", PORT], stdout=-3, stderr=-3)
threads = []
try:
    began = time.time()
    while not os.path.exists(f"{folder}/cluster.json"):
        time.sleep(0.2)
        if dev.poll() is not None or time.time() > began + 40:
            sys.exit(2)
    nodes = json.load(open(f"{folder}/cluster.json"))["nodes"]
    if not all(any(put(nodes[0], key, os.urandom(1_000_000)) for _ in range(5)) for key in KEYS):
        sys.exit(2)
    time.sleep(1)
    began = time.time()
    threads = [threading.Thread(target=supervise, args=[node]) for node in nodes] + [threading.Thread(target=burst)]
    [thread.start() for thread in threads]
    paid = []  # When a write to an unrelated key of another range went through.
    while time.time() < began + (SECONDS if kills else SECONDS / 2):
        paid += [time.time() - began for node in nodes if put(node, b"z/bystander", b"1")]
        time.sleep(0.1)
    times = [0, *paid, time.time() - began]
    stall = max(later - earlier for earlier, later in zip(times, times[1:]))
    is_usable = any(put(node, KEYS[0], b"") for node in nodes * 3)
    print(f"kills: {dict(kills)}; most memory in MiB: {dict(peak)}; longest stall of another range: {stall:.1f} s; "
          f"{KEYS[0].decode()} can be written at the end: {is_usable}")
    sys.exit(1 if kills or not is_usable else 0)
finally:
    is_over = True
    [thread.join() for thread in threads]
    for process in restarted:
        process.kill()
        process.wait()
    dev.terminate()
    dev.wait()
    shutil.rmtree(folder)
