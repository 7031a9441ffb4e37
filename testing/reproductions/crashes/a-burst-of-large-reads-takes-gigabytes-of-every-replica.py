#!/usr/bin/env python3
"""A client reads small values for a moment, so that the node expects small answers. Then it sends 500 reads at
once, on each of two connections, to a node that is no replica. Each read gets four values of 1 MB.

What must happen: no node grows by over 1 GB (promise 11).

CONTROL=1 leaves out the small reads.
"""

import collections, json, os, shutil, subprocess, sys, tempfile, threading, time

try:
    import grpc
    from tessera._wire import tessera_pb2 as pb
except ImportError as error:
    print(error)
    sys.exit(2)

PORT, COUNT, CONNECTIONS, LIMIT_MIB = os.environ.get("PORT", "11000"), 500, 2, 2000
KEYS = [b"a/large%d" % number for number in range(4)]
folder, answers, nodes = tempfile.mkdtemp(), collections.Counter(), []


def connect(node):
    return grpc.insecure_channel(node["addr"], [("grpc.use_local_subchannel_pool", 1), ("grpc.max_receive_message_length", 16 << 20)])


def transact(channel, request):
    call = channel.unary_unary("/tessera.v1.Store/Transact", pb.TransactRequest.SerializeToString, pb.TransactResponse.FromString)
    try:
        return call(request, timeout=3).outcome.verdict == pb.VERDICT_COMMITTED
    except grpc.RpcError:
        return False


def put(channel, key, value):
    uuid = bytearray(int(time.time() * 1000).to_bytes(6, "big") + os.urandom(10))
    uuid[6] = uuid[6] & 15 | 0x70
    operation = pb.Operation(put=pb.Put(key=key, value=value))
    return transact(channel, pb.TransactRequest(id=pb.RequestId(home_key=key, uuid=bytes(uuid)), operations=[operation]))


def gets(keys):
    return pb.TransactRequest(operations=[pb.Operation(get=pb.Get(key=key)) for key in keys])


def burst(channel):
    batch = pb.RequestBatch(requests=[pb.TaggedRequest(tag=tag, request=gets(KEYS)) for tag in range(COUNT)])
    call = channel.stream_stream("/tessera.v1.Store/TransactStream", pb.RequestBatch.SerializeToString, pb.ResponseBatch.FromString)
    try:
        for responses in call(iter([batch]), timeout=20):
            answers.update(f"code {one.failure.code}" if one.HasField("failure") else "answered" for one in responses.responses)
    except grpc.RpcError:
        pass


def peaks_mib():
    peak = lambda node: next(int(line.split()[1]) >> 10 for line in open(f"/proc/{node['pid']}/status") if line.startswith("VmHWM"))
    return {node["name"]: peak(node) for node in nodes}


dev = subprocess.Popen(["tessera", "dev", "--nodes", "4", "--dir", folder, "--base-port", PORT], stdout=-3, stderr=-3)
try:
    began = time.time()
    while not os.path.exists(f"{folder}/cluster.json"):
        time.sleep(0.2)
        if dev.poll() is not None or time.time() > began + 40:
            sys.exit(2)
    nodes = json.load(open(f"{folder}/cluster.json"))["nodes"]
    status = json.loads(subprocess.check_output(["tessera", "status", "--json", "--addr", nodes[0]["addr"]]))
    outsider = next(node for node in nodes if node["name"] not in status["ranges"][0]["replicas"])
    channels = [connect(outsider) for _ in range(CONNECTIONS)]
    if not all(any(put(channels[0], key, os.urandom(1_000_000)) for _ in range(5)) for key in KEYS):
        sys.exit(2)
    before, began = peaks_mib(), time.time()
    # How many reads get in before the coordinator misses its replicas depends on timing, so there are up to five bursts.
    for _ in range(5):
        for channel in channels * (0 if os.environ.get("CONTROL") else 100):
            transact(channel, gets([b"a/small"]))
        for channel in channels:
            threading.Thread(target=burst, args=[channel], daemon=True).start()
        end = time.time() + 15
        while time.time() < end and max(peaks_mib().values()) < LIMIT_MIB:
            time.sleep(0.02)
        if max(peaks_mib().values()) > 1200:
            break
    after = peaks_mib()
    print(f"most memory in MiB: {before} before, and {after} after {time.time() - began:.0f} s; the reads: {dict(answers)}")
    sys.exit(1 if any(after[name] - before[name] > 1000 for name in after) else 0)
finally:
    for node in nodes:
        os.kill(node["pid"], 9)
    dev.terminate()
    dev.wait()
    shutil.rmtree(folder)
