#!/usr/bin/env python3
"""A client that only reads sends one message: 500 transactions, each with 300 guards on keys that do not exist.
The keys have 16 bytes, and all end in the same eight, which gives them one hash under foldhash with its fixed,
public seeds.

What must happen: the message costs the nodes a moment, as any other of its size does.

CONTROL=1 uses harmless keys.
"""

import json, os, shutil, signal, subprocess, sys, tempfile, threading, time

try:
    import grpc
    from tessera._wire import tessera_pb2 as pb
except ImportError as error:
    print(error)
    sys.exit(2)

PORT, COUNT, SECONDS = os.environ.get("PORT", "11000"), int(os.environ.get("COUNT", 500)), int(os.environ.get("WATCH_SECONDS", 100))
SUFFIX = b"harmless" if os.environ.get("CONTROL") else 0x3F84D5B5B5470917.to_bytes(8, "little")
folder = tempfile.mkdtemp()


def pay(node):
    uuid = bytearray(int(time.time() * 1000).to_bytes(6, "big") + os.urandom(10))
    uuid[6] = uuid[6] & 15 | 0x70
    add = pb.Operation(add=pb.Add(key=b"z/bystander", delta=1))
    request = pb.TransactRequest(id=pb.RequestId(home_key=b"z/bystander", uuid=bytes(uuid)), operations=[add])
    with grpc.insecure_channel(node["addr"]) as channel:
        call = channel.unary_unary("/tessera.v1.Store/Transact", pb.TransactRequest.SerializeToString, pb.TransactResponse.FromString)
        try:
            return call(request, timeout=1).outcome.verdict == pb.VERDICT_COMMITTED
        except grpc.RpcError:
            return False


def send(batch):
    with grpc.insecure_channel(outsider["addr"]) as channel:
        call = channel.stream_stream("/tessera.v1.Store/TransactStream", pb.RequestBatch.SerializeToString, pb.ResponseBatch.FromString)
        try:
            list(call(iter([batch]), timeout=10))
        except grpc.RpcError:
            pass


def cpu_seconds():
    return [sum(map(int, open(f"/proc/{node['pid']}/stat").read().rsplit(")")[1].split()[11:13])) // 100 for node in nodes]


nodes = []
dev = subprocess.Popen(["tessera", "dev", "--nodes", "4", "--dir", folder, "--base-port", PORT], stdout=-3, stderr=-3)
try:
    began = time.time()
    while not os.path.exists(f"{folder}/cluster.json"):
        time.sleep(0.2)
        if dev.poll() is not None or time.time() > began + 40:
            sys.exit(2)
    nodes = json.load(open(f"{folder}/cluster.json"))["nodes"]
    if not any(pay(node) for node in nodes * 3):
        sys.exit(2)
    status = json.loads(subprocess.check_output(["tessera", "status", "--json", "--addr", nodes[0]["addr"]]))
    outsider = next(node for node in nodes if node["name"] not in status["ranges"][0]["replicas"])
    guards = lambda tag: [pb.Guard(key=b"a/%03d%03d" % (tag, step) + SUFFIX, exists=False) for step in range(300)]
    batch = pb.RequestBatch(requests=[pb.TaggedRequest(tag=tag, request=pb.TransactRequest(guards=guards(tag))) for tag in range(COUNT)])
    print(f"sending one message of {batch.ByteSize()} bytes, once", flush=True)
    threading.Thread(target=send, args=[batch]).start()
    began = last = calm_since = time.time()
    stall = 0
    while time.time() < min(began + SECONDS, calm_since + 15):
        paid = [pay(node) for node in nodes]
        stall = max(stall, time.time() - last)
        last, calm_since = time.time() if any(paid) else last, calm_since if all(paid) else time.time()
        time.sleep(0.05)
    print(f"no payment in another range went through for {stall:.1f} s; seconds of CPU on each node: {cpu_seconds()}; "
          f"the nodes that serve after {time.time() - began:.0f} s: {[node['name'] for node in nodes if pay(node)]}")
    sys.exit(1 if max(cpu_seconds()) > 10 else 0)
finally:
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    dev.terminate()
    dev.wait()
    shutil.rmtree(folder)
